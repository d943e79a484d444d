"""Parsers of flag values, for argparse."""

import re
from argparse import ArgumentTypeError
from collections.abc import Callable, Mapping

SIZE_UNITS = {"": 1, "B": 1, "kB": 1000} | {
    prefix + suffix: base**exponent
    for exponent, prefix in enumerate("KMGT", start=1)
    for suffix, base in (("B", 1000), ("iB", 1024))
}
DURATION_UNITS = {"ns": 1e-9, "us": 1e-6, "ms": 1e-3, "s": 1.0, "m": 60.0, "h": 3600.0}


def parse_quantity(text: str, units: Mapping[str, float], example: str) -> float:
    if text == "0":
        return 0
    match = re.fullmatch(r"(\d{1,15}(?:\.\d+)?) ?([A-Za-z]*)", text)
    if not match or match[2] not in units:
        raise ArgumentTypeError(
            f"'{text}' is not a non-negative number with one of the units "
            f"{', '.join(filter(None, units))}, such as {example}"
        )
    return float(match[1]) * units[match[2]]


def parse_size(text: str) -> int:
    return round(parse_quantity(text, SIZE_UNITS, "64MiB"))


def parse_duration(text: str) -> float:
    return parse_quantity(text, DURATION_UNITS, "30ms")


def make_count_parser(minimum: int, maximum: int) -> Callable[[str], int]:
    def parse_count(text: str) -> int:
        if not text.isdecimal() or not minimum <= int(text) <= maximum:
            raise ArgumentTypeError(f"'{text}' is not an integer from {minimum} to {maximum}")
        return int(text)

    return parse_count
