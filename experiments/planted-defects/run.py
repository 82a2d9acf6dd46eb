#!/usr/bin/env python3
"""Plants every defect of defects.py in a copy of the source, builds it once, and runs the seed sweep
with each defect until a seed fails. Exits with 1 if a defect is not detected.

The changes match source text, and the copy is that of HEAD. A change that no longer matches is an error."""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from defects import DEFECTS, PREPARATIONS

REPOSITORY = Path(__file__).resolve().parents[2]
BATCH_SEED_COUNT = 16


def build_simulator(directory: Path, target_directory: Path) -> str:
    """Returns the path of a simulator in which the variable PLANTED_DEFECT selects a defect."""
    command = [
        "git",
        "archive",
        "HEAD",
        "crates",
        ".cargo",
        "Cargo.toml",
        "Cargo.lock",
    ]
    archive = subprocess.run(
        command, cwd=REPOSITORY, check=True, stdout=subprocess.PIPE
    ).stdout
    subprocess.run(["tar", "-xmf", "-"], cwd=directory, input=archive, check=True)
    for name, changes in [("", PREPARATIONS), *DEFECTS.items()]:
        for path, text, replacement in changes:
            source = (directory / path).read_text()
            if source.count(text) != 1:
                sys.exit(
                    f"{name}: {path} contains {text!r} {source.count(text)} times; expected 1"
                )
            replacement = replacement.replace("@", text)
            if name:
                replacement = replacement.replace(
                    "DEFECT", f'bifrost_record::is_planted("{name}")'
                )
            (directory / path).write_text(source.replace(text, replacement))
    command = [
        "cargo",
        "build",
        "--quiet",
        "--workspace",
        "--bin",
        "bifrost-sim",
        "--target-dir",
        str(target_directory),
    ]
    subprocess.run(command, cwd=directory, check=True)
    return str(shutil.move(target_directory / "debug/bifrost-sim", directory))


def list_failures(simulator: str, defect: str, seeds: range) -> list[tuple[int, str]]:
    """Returns the failing seeds of the range `seeds`, each with the name of its check."""
    environment = {
        **os.environ,
        "PLANTED_DEFECT": defect,
        "RUST_BACKTRACE": "0",
        "RUST_LOG": "off",
    }
    command = [simulator, "seed-sweep", "--seeds", f"{seeds.start}..{seeds.stop}"]
    report = json.loads(
        subprocess.run(
            command, env=environment, capture_output=True, check=False
        ).stdout
    )
    return sorted(
        (seed, check)
        for check, failed_seeds in report["failed_seeds"].items()
        for seed in failed_seeds
    )


def find_first_failure(
    simulator: str, defect: str, seed_count: int
) -> tuple[int, str] | None:
    """Returns the first seed that fails with `defect` and passes without it, and its check."""
    for first_seed in range(0, seed_count, BATCH_SEED_COUNT):
        for seed, check in list_failures(
            simulator, defect, range(first_seed, first_seed + BATCH_SEED_COUNT)
        ):
            if not list_failures(simulator, "", range(seed, seed + 1)):
                return seed, check
    return None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "defects", nargs="*", help="names in defects.py; by default all"
    )
    parser.add_argument("--seed-count", type=int, default=2000)
    parser.add_argument(
        "--target-directory", type=Path, default=REPOSITORY / "target/planted-defects"
    )
    arguments = parser.parse_args()
    if unknown_names := set(arguments.defects) - DEFECTS.keys():
        parser.error(f"unknown defects: {sorted(unknown_names)}")
    missed_count = 0
    with tempfile.TemporaryDirectory() as directory:
        simulator = build_simulator(
            Path(directory), arguments.target_directory.resolve()
        )
        for defect in arguments.defects or DEFECTS:
            seed, check = find_first_failure(
                simulator, defect, arguments.seed_count
            ) or ("none", "")
            missed_count += not check
            print(f"| `{defect}` | {seed} | `{check}` |", flush=True)
    sys.exit(missed_count > 0)


if __name__ == "__main__":
    main()
