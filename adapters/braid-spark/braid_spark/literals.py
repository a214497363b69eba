"""Translates the small languages that Spark's functions take in strings."""

import re
from collections.abc import Callable

from .functions import Untranslatable

FIELDS = {
    "yyyy": "%Y", "yy": "%y", "MM": "%m", "M": "%-m", "MMM": "%b", "MMMM": "%B", "dd": "%d", "d": "%-d", "DDD": "%j", "E": "%a", "EEE": "%a", "EEEE": "%A",
    "HH": "%H", "H": "%-H", "hh": "%I", "h": "%-I", "mm": "%M", "ss": "%S", "SSS": "%g", "SSSSSS": "%f", "a": "%p",
}
LENGTHS = {name: name for name in ("week", "day", "hour", "minute", "second", "millisecond")}
WEEKDAYS = ("monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday")
PERIODS = {"year": "year", "yyyy": "year", "yy": "year", "quarter": "quarter", "month": "month", "mon": "month", "mm": "month", "week": "week"}


def time_format(pattern: str) -> str:
    def field(found: re.Match[str]) -> str:
        text = found[0]
        if text[0] == "'":
            return text[1:-1].replace("%", "%%") or "'"
        if text not in FIELDS and text != "%":
            raise Untranslatable(f"the field {text} in the format {pattern}")
        return FIELDS.get(text, "%%")

    return re.sub(r"'[^']*'|([A-Za-z])\1*|[%\[\]]", field, pattern)


def regular_expression(pattern: str) -> str:
    if not pattern or re.search(r"\(\?<?[=!]|\(\?>|[*+?}]\+|&&|\\[1-9hRXZG]|\\p\{[A-Z][a-z]{2}", re.sub(r"\\[\\*+?(}]", "", pattern)):
        raise Untranslatable(f"the pattern '{pattern}': braid's regular expressions are RE2's, which lack some of Java's")
    return pattern


def replacement(text: str) -> str:
    return re.sub(r"\$(\d)|\\(.)", lambda found: f"\\{found[1]}" if found[1] else found[2].replace("\\", "\\\\"), text)


def json_path(path: str) -> str:
    if not re.fullmatch(r"\$(\.[\w-]+|\[\d+\])*", path):
        raise Untranslatable(f"the JSON path {path}")
    return path


def zone(name: str) -> str:
    if not re.fullmatch(r"UTC|[A-Za-z]+(/[A-Za-z_-]+)+", name):
        raise Untranslatable(f"the time zone {name}: give a region's, such as Europe/Berlin")
    return name


def one_of(names: dict[str, str]) -> Callable[[str], str]:
    def look_up(name: str) -> str:
        if name.lower() not in names:
            raise Untranslatable(f"the unit {name} there")
        return names[name.lower()]

    return look_up


TRANSLATIONS: dict[str, Callable[[str], str]] = {
    "format": time_format, "pattern": regular_expression, "replacement": replacement, "path": json_path, "zone": zone,
    "period": one_of(PERIODS), "length": one_of(LENGTHS), "unit": one_of(PERIODS | LENGTHS | {"dd": "day"}),
    "weekday": one_of({name[:length]: str(i + 1) for i, name in enumerate(WEEKDAYS) for length in (2, 3, None)}),
    "field": one_of({name: name for name in ("year", "quarter", "month", "week", "day", "doy", "hour", "minute")}),
}
