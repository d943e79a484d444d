"""Summarizes measurements."""

from collections.abc import Iterable


def get_quantile(sorted_values: list[float], fraction: float) -> float:
    return sorted_values[min(len(sorted_values) - 1, int(fraction * len(sorted_values)))]


def format_quantiles(values: Iterable[float], fractions: Iterable[float] = (0.5, 0.9, 1)) -> str:
    sorted_values = sorted(values)
    texts = [f"count={len(sorted_values)}"]
    for fraction in fractions if sorted_values else ():
        texts.append(f"p{100 * fraction:g}={get_quantile(sorted_values, fraction):.2f}")
    return " ".join(texts)
