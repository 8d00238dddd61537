"""One step of the workflow. Every byte of its output depends on the input and the reference."""
import argparse, csv, gzip, hashlib, json, logging, pathlib, shutil, subprocess, sys, tempfile

parser = argparse.ArgumentParser()
parser.add_argument("bytes", type=int)
size = parser.parse_args().bytes
logging.basicConfig(level=logging.INFO)


def repeated(name):
    with open(name, "rb") as file:
        data = file.read(size)
    logging.info("read %d bytes of %s", len(data), name)
    return int.from_bytes((data * (size // len(data) + 1))[:size], "little")


output = (repeated("input") ^ repeated("reference")).to_bytes(size, "little")
with open("output.tmp", "wb") as file:
    for start in range(0, size, 65536):
        file.write(output[start : start + 65536])
pathlib.Path("output.tmp").rename("output")
pathlib.Path("output.index").write_bytes(output[::200])
pathlib.Path("metrics.json").write_text(json.dumps({"bytes": size, "md5": hashlib.md5(output).hexdigest()}))
print("wrote", size, "bytes")
