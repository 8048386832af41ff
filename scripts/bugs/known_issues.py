"""Writes the README's list of known issues.

Each script in open/ has a paragraph in its docstring that begins `Known issue (KIND):`. Words in
square brackets there become the link to the script. unscripted.txt has the issues without one.
"""

import argparse
import ast
import re
import sys
from collections.abc import Iterator
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
# The worst first.
KINDS = [
    "Lost data",
    "Wrong answers",
    "Security",
    "Stalls and full disks",
    "Memory",
    "Writes",
    "Queries",
    "Materialized views",
    "Files, backups and the cold tier",
    "Network",
    "Upgrades",
]
LIST = re.compile(r"(?<=<!-- Written by scripts/bugs/known_issues.py -->\n).*</details>\n", re.S)


def issues_in(text: str) -> list[tuple[str, str]]:
    paragraphs = (" ".join(it.split()) for it in text.split("\n\n"))
    matches = (re.fullmatch(r"Known issue \((.+?)\): (.+)", it) for it in paragraphs)
    return [(it[1], it[2]) for it in matches if it]


def all_issues() -> Iterator[tuple[str, str]]:
    for script in sorted((HERE / "open").glob("[!_]*.py")):
        found = issues_in(ast.get_docstring(ast.parse(script.read_text())) or "")
        if not found:
            sys.exit(f"the docstring of {script.name} has no paragraph `Known issue (KIND): ...`")
        for kind, text in found:
            yield kind, re.sub(r"\](?![(`])", f"]({script.relative_to(ROOT)})", text, count=1)
    yield from issues_in((HERE / "unscripted.txt").read_text())


def listing() -> str:
    by_kind: dict[str, list[str]] = {kind: [] for kind in KINDS}
    for kind, text in all_issues():
        if kind not in by_kind:
            sys.exit(f"{kind} is not among the kinds of known issues: {'; '.join(KINDS)}")
        by_kind[kind].append(f"- {text}\n")
    return "\n".join(
        f"<details><summary>{kind}: {len(lines)}</summary>\n\n{''.join(lines)}\n</details>\n"
        for kind, lines in by_kind.items()
        if lines
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true", help="only fail if the README is outdated")
    is_check, readme = parser.parse_args().check, ROOT / "README.md"
    old = readme.read_text()
    new, lists = LIST.subn(lambda _: listing(), old)
    if lists != 1:
        sys.exit("the README has no place for the known issues")
    if is_check and new != old:
        sys.exit("the README's known issues are outdated: run scripts/bugs/known_issues.py")
    readme.write_text(new)


if __name__ == "__main__":
    main()
