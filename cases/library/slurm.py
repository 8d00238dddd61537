"""A real Slurm."""

import subprocess
from pathlib import Path

CHECK = Path(__file__).resolve().parents[2] / "deploy/slurm/recover-stopped-mounts"


def slurm(*words):
    return subprocess.run(words, capture_output=True, text=True, check=True).stdout.strip()
