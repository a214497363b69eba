"""What a model's name means to its hooks. The nodes resolve the name, so no SQL is rewritten here."""

import re
from collections.abc import Callable
from dataclasses import dataclass

from dbt.adapters.base import BaseRelation  # type: ignore[import-not-found]

# These are in the node's refusals under the setting braid.model.
MUST_BE_STAGED, PUT_OFF = "must be staged for this statement", "must wait until its model is published"

TEXT = r"""(?<!\w)[eE]'(?:\\.|[^'\\])*'|'[^']*'|"[^"]*"|\$(?P<tag>\w*)\$.*?\$(?P=tag)\$"""
TOKEN = re.compile(rf"{TEXT}|(?P<blank>--[^\n]*|/\*.*?\*/|\s+)|.", re.DOTALL)


@dataclass
class Model:
    relation: BaseRelation
    # Hooks may only read a frozen model. They may not use a hidden one, and get the staged table for a staged one.
    state: str
    # These grants are sent again once the model is published.
    put_off: list[str]
    # This makes a hidden model's staged table, when a hook first needs it.
    stage: Callable[[], object] | None = None

    def setting(self) -> str:
        return f"{self.state} {self.relation.schema}.{self.relation.identifier}"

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
