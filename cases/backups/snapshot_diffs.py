"""`rankfs snapshot diff` against a comparison of the two mounted snapshots, on seeded random histories."""

import codecs
import collections
import contextlib
import itertools
import json
import os
import random
import shutil
import stat
import subprocess

from library.backups import as_copied, differences, refused
from library.commands import run
from library.releases import describe, mount_snapshot
from library.rig import case

NAMES = [b"a", b"b", b"c", b"d", b"e", b"# f", b"line\nbreak", b"\xff\\x41", "é".encode()]


def change(top, dice):
    """Names are few, so that they are often used again. Many tries fail, as a user's would."""
    paths = sorted(path for path in top.rglob("*") if "sealed" not in str(path.relative_to(top)))
    folders = [top, *(path for path in paths if stat.S_ISDIR(path.lstat().st_mode))]
    old, new = dice.choice(paths or [top / "a"]), dice.choice(folders) / os.fsdecode(dice.choice(NAMES))
    contents = dice.randbytes(dice.choice([0, 10, 3000, 70_000]))

    def rewrite_in_secret():
        before = old.stat()
        with open(old, "r+b") as file:
            file.write(dice.randbytes(before.st_size))
        os.utime(old, ns=(before.st_atime_ns, before.st_mtime_ns))

    changes = [
        *[new.mkdir, lambda: new.write_bytes(contents), lambda: old.rename(new)] * 4,
        *[lambda: os.link(old, new, follow_symlinks=False), old.unlink] * 2,
        lambda: new.symlink_to("/absent/target"),
        lambda: shutil.rmtree(old),
        lambda: old.chmod(0o700 | dice.randrange(64)),
        lambda: os.lchown(old, dice.randrange(9), 0),
        lambda: os.setxattr(old, "user.note", dice.randbytes(4)),
        lambda: os.truncate(old, dice.randrange(99_000)),
        lambda: old.stat().st_size > 8 and rewrite_in_secret(),
        old.read_bytes,
    ]
    with contextlib.suppress(OSError):
        dice.choice(changes)()


def survey(top):
    """Each path, with its inode and all that a copy keeps."""
    kept = lambda it: {key: it[key] for key in it if key not in ("ctime_ns", "first_name")}
    return {b"/" + os.fsencode(name): ((top / name).lstat().st_ino, kept(it)) for name, it in describe(top).items()}


def disagreement(said, before, after):
    raw = lambda text: codecs.escape_decode(text.encode())[0]
    made, changed, removed = ([raw(it) for it in said[kind]] for kind in ("made", "changed", "removed"))
    renamed = [(raw(it["from"]), raw(it["to"])) for it in said["renamed"]]
    only = lambda one, other: sorted(path for path in one if other.get(path, [None])[0] != one[path][0])
    gone, come, earlier = only(before, after), only(after, before), dict(before.values())
    pairs = collections.Counter(before[it][0] for it in gone) & collections.Counter(after[it][0] for it in come)
    differ = [path for path, (ino, it) in after.items() if earlier.get(ino, it) != it and path not in made]
    checks = {
        "gone": (sorted(removed + [old for old, _ in renamed]), gone),
        "come": (sorted(made + [new for _, new in renamed]), come),
        "renamed": ([before[old][0] for old, _ in renamed], [after[new][0] for _, new in renamed]),
        "renames": (len(renamed), pairs.total()),
        "changed": ([path for path in changed if path != b"/"], sorted(differ)),
    }
    return next((f"{what}: {one}, but {other}" for what, (one, other) in checks.items() if one != other), None)


def bring_up_to_date(cluster, mirror, source, names):
    """As the guide says."""
    said = json.loads(run(cluster, "snapshot", "diff", *names, "--json"))
    for text in said["removed"] + [it["from"] for it in said["renamed"]]:
        subprocess.run(["rm", "-rf", os.fsencode(mirror) + codecs.escape_decode(text.encode())[0]], check=True)
    listed = subprocess.check_output([*cluster.command, "snapshot", "diff", *names, "--print0"])
    subprocess.run(["rsync", "-aHAXI", "--from0", "--files-from=-", f"{source}/", mirror], input=listed, check=True)


def add_history(seed):
    def attempt(cluster, a, _):
        dice, ranks, seen, total = random.Random(seed), [0, 1], {}, 0
        (mirror := cluster.folder / "mirror").mkdir(), (source := cluster.folder / "source/inner").mkdir(parents=True)
        (source / "file").write_text("imported")
        steps = ["pin", "pin", "drain", "import", "nothing"]
        dice.shuffle(steps)
        for number, step in enumerate(["nothing", "seal", *steps, "unseal"]):
            for _ in range(dice.choice([5, 60, 120]) if number else 0):
                change(a, dice)
            if step == "pin":
                for path in [path for path in sorted(a.iterdir()) if path.name.isalpha() and path.is_dir()]:
                    cluster.run("pin", f"/{path.name}", dice.choice(ranks))
            elif step == "drain":
                run(cluster, "rank", "drain", ranks.pop())
            elif step == "import":
                run(cluster, "import", "/imported", "--tree", source.parent)
            elif step == "seal":
                shutil.copytree(source.parent, a / "sealed"), run(cluster, "seal", "/sealed")
            elif step == "unseal":
                run(cluster, "seal", "--remove", "/sealed")
            run(cluster, "snapshot", "create", name := f"s{number}")
            seen[name] = survey(past := mount_snapshot(cluster, name))
            if number:
                bring_up_to_date(cluster, mirror, past, list(seen)[-2:])
                contents = lambda top: {
                    name: (it.get("sha256"), it["first_name"]) for name, it in as_copied(describe(top)).items()
                }
                assert not (wrong := differences(contents(past), contents(mirror))), wrong
        for one, other in itertools.product(seen, repeat=2):
            said = json.loads(run(cluster, "snapshot", "diff", one, other, "--json"))
            if wrong := disagreement(said, seen[one], seen[other]):
                return False, f"from {one} to {other}, after {steps}: {wrong}"
            total += sum(map(len, said.values()))
        return total > 100, f"{total} differences agree"

    attempt.__name__ = f"a_diff_agrees_with_the_mounted_snapshots_{seed}"
    case("A2660")(attempt)


for seed in range(int(os.environ.get("DIFF_HISTORIES", "3"))):
    add_history(seed)


@case("A2660")
def a_diff_prints_no_line_that_is_not_a_path(cluster, a, _):
    run(cluster, "snapshot", "create", "one"), (a / "plain").touch(), run(cluster, "snapshot", "create", "two")
    (a / "x\netc").touch(), run(cluster, "snapshot", "create", "three")
    said = refused(cluster, "snapshot", "diff", "one", "three")
    assert "no snapshot" in refused(cluster, "snapshot", "diff", "one", "four")
    return run(cluster, "snapshot", "diff", "one", "two") == "/plain\n" and "/plain" not in said, said
