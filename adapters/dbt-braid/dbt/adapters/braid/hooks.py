"""What a model's name means to its hooks. The nodes resolve the name, so no SQL is rewritten here."""

import re
from collections.abc import Callable
from dataclasses import dataclass

from dbt.adapters.base import BaseRelation  # type: ignore[import-not-found]

# These are in the node's refusals under the setting braid.model.
MUST_BE_STAGED, PUT_OFF = "must be staged for this statement", "must wait until its model is published"

TEXT = r"""(?<!\w)[eE]'(?:\\.|[^'\\])*'|'[^']*'|"[^"]*"|\$(?P<tag>\w*)\$.*?\$(?P=tag)\$"""
TOKEN = re.compile(rf"{TEXT}|(?P<blank>--[^\n]*|/\*.*?\*/|\s+)|.", re.DOTALL)
PART = r'(?:(?:"[^"]*")+|[\w$]+)'
NAME = rf"{PART}(?: ?\. ?{PART})*"
# These match a statement's code, as code_of gives it.
TARGETS = re.compile(
    r"\b(?:delete from|update|truncate(?: table)?|into|overwrite(?: table)?|(?:alter|drop|replace) table(?: if exists)?)"
    rf"\b(?: only\b)? ?({NAME}(?: ?, ?{NAME})*)"
)
BEGINS, SETS = re.compile(r"(?:begin|start)\b"), re.compile(r"(?:re)?set\b|select (?:pg_catalog\.)?set_config\b")
SETS_LOCALLY = re.compile(r"set (?:local|transaction)\b|select (?:pg_catalog\.)?set_config\b")
ENDS_SETTINGS = re.compile(r"(?:commit|end|rollback|abort|reset all|discard all)\b")


@dataclass
class Model:
    relation: BaseRelation
    # Hooks may only read a frozen model. They may not use a hidden one, and get the staged table for a staged one.
    # A published one is a table like any other.
    state: str
    # These grants are sent again once the model is published.
    put_off: list[str]
    # This makes a hidden model's staged table, when a hook first needs it.
    stage: Callable[[], object] | None = None
    # This publishes the model, which must be done before a hook changes one of its sources.
    publish: Callable[[], object] | None = None
    # These are the other tables that its query has read, or None if they are not known.
    sources: list[str] | None = None
    # This says that a hook is about to change one of them.
    is_due: bool = False

    def setting(self) -> str:
        return "" if self.state == "published" else f"{self.state} {self.relation.schema}.{self.relation.identifier}"

    def is_source(self, name: str) -> bool:
        """A name without a schema may be any schema's."""
        path = path_of(name)
        if self.sources is None:
            return path != path_of(str(self.relation))
        return any(all(a == b for a, b in zip(path[::-1], path_of(source)[::-1])) for source in self.sources)

    def is_named(self, relation: BaseRelation) -> bool:
        return str(relation).replace('"', "").lower() == str(self.relation).replace('"', "").lower()


def statements(sql: str) -> list[str]:
    """Splits a hook, so that one of its statements can be put off, or sent again, without the others."""
    found: list[list[re.Match[str]]] = [[]]
    for token in TOKEN.finditer(sql):
        if token[0] == ";":
            found.append([])
        else:
            found[-1].append(token)
    return ["".join(token[0] for token in tokens) for tokens in found if not all(token["blank"] for token in tokens)]


def code_of(statement: str) -> str:
    """Gives a statement in lower case, with single spaces, and without its comments or the contents of its strings."""
    kept = (" " if token["blank"] else token[0] if len(token[0]) == 1 or token[0][0] == '"' else "''"
            for token in TOKEN.finditer(statement))
    return " ".join("".join(kept).lower().split())


def targets(statement: str) -> list[str]:
    """Gives the names of the tables that a statement may change."""
    return [name for listed in TARGETS.findall(code_of(statement)) for name in re.findall(NAME, listed)]


def path_of(name: str) -> list[str]:
    """Gives a table's schema, if the name has one, and its own name."""
    return [part.strip() for part in name.replace('"', "").lower().split(".")][-2:]
