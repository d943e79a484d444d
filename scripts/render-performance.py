#!/usr/bin/python3
"""Writes the tables of docs/performance.md from the results in docs/results/.

docs/results/tables.toml defines the tables. Each JSON file holds the runs of one commit. A row
shows the newest commit that has its case, and beside it the previous release.
"""

import argparse
import json
import re
import statistics
import sys
import tomllib
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

DOCS_DIRECTORY = Path(__file__).resolve().parent.parent / "docs"
PAGE_PATH = DOCS_DIRECTORY / "performance.md"
RESULTS_DIRECTORY = DOCS_DIRECTORY / "results"
PREVIOUS_RELEASE = "0.1.0"
# JSON has no infinity.
INFINITY = 1e308
# The cases that scripts/measure-performance.py runs at these rates unless it is given another.
DEFAULT_RATES = {"load": 1000, "probe": 1000, "tls": 1000, "pg": 1000, "ledger": 1600}

Object = dict[str, Any]


def parse_line(line: str) -> tuple[str, Object]:
    """Parses a line of scripts/measure-performance.py into its case and figures."""
    figures_text, invalid_marker, _ = line.partition(" INVALID:")
    case, *pairs = figures_text.split()
    if not pairs or not all(re.fullmatch(r"\w+=(inf|[\d./e+])+", pair) for pair in pairs):
        raise SystemExit(f"expected 'CASE FIELD=NUMBER...', not '{line}'")
    figures: Object = {"invalid": True} if invalid_marker else {}
    for field, text in (pair.split("=") for pair in pairs):
        values = [min(float(part), INFINITY) for part in text.split("/")]
        figures[field] = values if field == "pauses" else values[0]
    if case in DEFAULT_RATES:
        case += f"@{DEFAULT_RATES[case]}k"
    return re.sub(r"(@\d+)000$", r"\1k", case), figures


def store_runs(commit: str, lines: list[str], metadata: Object) -> None:
    path = RESULTS_DIRECTORY / f"{commit}.json"
    date = datetime.now(timezone.utc).isoformat(timespec="seconds")
    result = json.loads(path.read_text()) if path.exists() else {"commit": commit, "date": date}
    runs = result.pop("runs", {})
    for case, figures in map(parse_line, filter(str.strip, lines)):
        runs.setdefault(case, []).append(figures)
    text = json.dumps(result | metadata | {"runs": runs}, indent=1)
    # One run per line.
    path.write_text(re.sub(r"\n {4,}|\n {3}(?=})", " ", text) + "\n")


def load_results() -> list[Object]:
    """Returns the newest first."""
    results = [json.loads(path.read_text()) for path in RESULTS_DIRECTORY.glob("*.json")]
    return sorted(results, key=lambda result: ("release" not in result, result["date"]))[::-1]


def find_result(results: list[Object], case: str) -> Object | None:
    return next((result for result in results if case in result["runs"]), None)


def select_previous_release(results: list[Object]) -> list[Object]:
    return [result for result in results if result.get("release") == PREVIOUS_RELEASE]


def list_values(result: Object | None, case: str, field: str) -> list[float]:
    """`field` is NAME, NAME.INDEX for an element of a list, or alternatives separated by '|'."""
    runs = result["runs"][case] if result else []
    for alternative in field.split("|"):
        name, _, index = alternative.partition(".")
        if values := [run[name][int(index)] if index else run[name] for run in runs if name in run]:
            return values
    return []


def format_value(value: float) -> str:
    if value >= INFINITY:
        return "∞"
    return f"{value:,.0f}" if value >= 100 else f"{round(value, 2):.3g}"


def format_values(values: list[float]) -> str:
    return "/".join(map(format_value, values))


def format_range(values: list[float]) -> str:
    """Returns the median, and the range unless that adds nothing."""
    if not values:
        return ""
    median, low, high = map(format_value, (statistics.median(values), min(values), max(values)))
    return median if low == high else f"{median} ({low}–{high})"


def judge_target(target: Object, result: Object, case: str) -> str:
    """Compares the median, or with `every_run` each value. With `of`, the limit is a multiple of
    that case on the same commit."""
    values = list_values(result, case, target["field"])
    limit = target.get("max", target.get("min"))
    if "of" in target:
        reference = list_values(find_result([result], target["of"]), target["of"], target["field"])
        limit = limit * statistics.median(reference) if reference else None
    if not values or limit is None:
        return f"{target['text']}: not measured"
    compared = values if target.get("every_run") else [statistics.median(values)]
    is_met = all(value <= limit if "max" in target else value >= limit for value in compared)
    is_valid = not any(run.get("invalid") for run in result["runs"][case])
    return f"{target['text']}: {'met' if is_met and is_valid else '**missed**'}"


def render_row(table: Object, row: Object, results: list[Object]) -> list[str] | None:
    case, fields = row["case"], row.get("fields", table.get("fields"))
    if not (result := find_result(results, case)):
        return None
    runs = result["runs"][case]
    problems = [f"{count} {text}"
                for key, text in (("invalid", "invalid"), ("fail", "with failed commits"))
                if (count := sum(bool(run.get(key)) for run in runs))]
    cells = [row["label"] + (f" (runs: {', '.join(problems)})" if problems else "")]
    format_cell = format_range if table.get("shows_range") else format_values
    cells += [format_cell(list_values(result, case, field)) for field in fields]
    if table.get("compares_release"):
        previous = find_result(select_previous_release(results), case)
        cells.append(format_values(list_values(previous, case, fields[0])) * (previous != result))
    steal_field = row.get("steal_field", "steal")
    steal_percents = [round(value, 1) for value in list_values(result, case, steal_field)]
    targets = [judge_target(target, result, case) for target in row.get("targets", [])]
    return [*cells, format_cell(steal_percents), result["commit"], "; ".join(targets)]


def render_table(table: Object, results: list[Object]) -> str:
    """Leaves out empty columns, and moves a commit that all rows share below the table."""
    header = [*table["columns"], *[PREVIOUS_RELEASE] * table.get("compares_release", 0)]
    header += ["Steal (%)", "Commit", "Target"]
    rows = [cells for row in table["rows"] if (cells := render_row(table, row, results))]
    commits = {row[-2] for row in rows}
    columns = [column for column in zip(header, *rows) if any(column[1:])]
    columns = [column for column in columns if column[0] != "Commit" or len(commits) > 1]
    lines = [f"|{'|'.join(cells)}|\n" for cells in zip(*columns)]
    lines.insert(1, "|---" * len(columns) + "|\n")
    return "".join(lines) + (f"\nMeasured on {commits.pop()}.\n" if len(commits) == 1 else "")


def render_page() -> str:
    results = load_results()
    tables = tomllib.loads((RESULTS_DIRECTORY / "tables.toml").read_text())
    blocks = {name: render_table(table, results) for name, table in tables.items()}
    blocks["commits"] = "".join(
        f"- {result['commit']}: {result['note']}\n" for result in results if "note" in result
    )
    return re.sub(r"(<!--generated:([\w-]+)-->\n).*?(?=<!--end-->)",
                  lambda match: f"{match[1]}\n{blocks[match[2]]}\n",
                  PAGE_PATH.read_text(), flags=re.DOTALL)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--add", metavar="COMMIT",
                        help="first store the output of measure-performance.py from stdin")
    parser.add_argument("--release", help="with --add: the earlier release that COMMIT belongs to")
    parser.add_argument("--note", help="with --add: how the method differed from the page's")
    parser.add_argument("--check", action="store_true", help="fail if the page is out of date")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    if arguments.add:
        metadata = {key: value for key in ("release", "note") if (value := getattr(arguments, key))}
        store_runs(arguments.add, sys.stdin.read().splitlines(), metadata)
    page = render_page()
    if not arguments.check:
        PAGE_PATH.write_text(page)
    elif PAGE_PATH.read_text() != page:
        raise SystemExit(f"{PAGE_PATH} is out of date; run {sys.argv[0]}")


if __name__ == "__main__":
    main()
