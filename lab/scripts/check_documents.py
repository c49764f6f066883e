#!/usr/bin/env python3
"""Checks the links of all documents, the length of each rule, and the tests of the known issues."""

import os
import pathlib
import re
import subprocess
import sys
from collections.abc import Iterator

MAX_RULE_WORD_COUNT = 50
KNOWN_ISSUES_PATH = pathlib.Path("docs/known-issues.md")
LINK = re.compile(r"\]\((?!\w+://)([^)#\s]*)(?:#([^)]*))?\)")
CITED_PATH = re.compile(r"\b(?:docs|journal)/[\w/-]+\.md")
RULE = re.compile(r"^- \*\*([A-Z]\d+[a-z]?)\b.*?\*\*(.*(?:\n  .*)*)", re.MULTILINE)
REASON_LINK = re.compile(r"\(\[[^\]]*\]\([^)]*\)\)")
EXPECTED_FAILURE = re.compile(r"#\[should_panic\b.*?\bfn (\w+)", re.DOTALL)


def read_files(pattern: str) -> dict[pathlib.Path, str]:
    names = subprocess.check_output(["git", "ls-files", pattern], text=True).splitlines()
    return {path: path.read_text() for path in map(pathlib.Path, names)}


def list_anchors(text: str) -> set[str]:
    headings = re.findall(r"^#+ (.*)", text, re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def find_broken_links(path: pathlib.Path, text: str) -> Iterator[str]:
    for name, anchor in LINK.findall(text):
        target = path.parent / name if name else path
        if not target.exists():
            yield f"{path}: {name} does not exist"
        elif anchor and anchor not in list_anchors(target.read_text()):
            yield f"{path}: {target.name} has no heading #{anchor}"


def find_long_rules(path: pathlib.Path, text: str) -> Iterator[str]:
    for rule_id, rule in RULE.findall(text):
        word_count = len(re.findall(r"\S*\w\S*", REASON_LINK.sub("", rule)))
        if word_count > MAX_RULE_WORD_COUNT:
            yield f"{path}: rule {rule_id} has {word_count} words, above {MAX_RULE_WORD_COUNT}"


def find_errors() -> Iterator[str]:
    documents, sources = read_files("*.md"), read_files("*.rs")
    for path, text in documents.items():
        yield from find_broken_links(path, text)
        if path.parts[0] == "docs":
            yield from find_long_rules(path, text)
    for path, text in sources.items():
        for name in CITED_PATH.findall(text):
            if not os.path.exists(name):
                yield f"{path}: {name} does not exist"
    failing_tests = set(EXPECTED_FAILURE.findall("".join(sources.values())))
    for line in re.findall(r"^- Tests?: .*", documents[KNOWN_ISSUES_PATH], re.MULTILINE):
        for name in sorted(set(re.findall(r"`(\w+)`", line)) - failing_tests):
            yield f"{KNOWN_ISSUES_PATH}: no expected-to-fail test is named {name}"


if __name__ == "__main__":
    os.chdir(pathlib.Path(__file__).resolve().parents[2])
    sys.exit("\n".join(find_errors()) or None)
