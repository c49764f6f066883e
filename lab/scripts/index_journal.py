#!/usr/bin/env python3
"""Writes the index of each journal directory from the titles of its entries.

With --check, it writes nothing, and exits with 1 if an index is out of date.
"""

import argparse
import pathlib
import sys

JOURNAL_DIRECTORY = pathlib.Path(__file__).resolve().parents[2] / "journal"
INDEX_NAME = "README.md"


def format_index(directory: pathlib.Path) -> str:
    lines = [f"# {directory.name.capitalize()}", ""]
    for path in sorted(directory.glob("*.md")):
        if path.name != INDEX_NAME:
            title = path.read_text().partition("\n")[0].removeprefix("# ")
            lines.append(f"- [{title}]({path.name})")
    return "\n".join(lines) + "\n"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true")
    is_check = parser.parse_args().check
    for directory in filter(pathlib.Path.is_dir, JOURNAL_DIRECTORY.iterdir()):
        path, index = directory / INDEX_NAME, format_index(directory)
        if not is_check:
            path.write_text(index)
        elif not path.exists() or path.read_text() != index:
            sys.exit(f"{path} is out of date; run lab/scripts/index_journal.py")


if __name__ == "__main__":
    main()
