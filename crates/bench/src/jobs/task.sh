#!/bin/bash
# Wraps one task, as a workflow engine's script does. The driver adds the task's settings above the last line.

on_exit() {
  printf %s $? >.exitcode
}

main() {
  trap on_exit EXIT
  set -e
  touch .command.begin
  ln "$MOUNT$REFERENCE" reference
  ln -s "$MOUNT$INPUT" input
  "$PYTHON" -E -s .command.py "$BYTES" >.command.out 2>.command.err
}

