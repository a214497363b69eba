"""Sends the statements that hooks write for a model to its staged table, as a transaction would show them its new rows."""

import re
from dataclasses import dataclass, field

from dbt.adapters.base import BaseRelation  # type: ignore[import-not-found]

TEXT = r"""(?<!\w)[eE]'(?:\\.|[^'\\])*'|'[^']*'|\$(?P<tag>\w*)\$.*?\$(?P=tag)\$"""
COMMENT = r"--[^\n]*|/\*.*?\*/"
WORD = r'(?:"[^"]*")+|\w+'
TOKEN = re.compile(rf"{TEXT}|(?P<blank>{COMMENT}|\s+)|(?P<name>(?:{WORD})(?:\s*\.\s*(?:{WORD}|\*))*)|.", re.DOTALL)
PART = re.compile(rf"{WORD}|\*")
# These are about the model's name and not its rows, and may need it to exist.
ABOUT_THE_NAME = re.compile(r"grant\b|revoke\b|create (?:or replace )?(?:temp\w* )?(?:view|macro|function)\b")
BEFORE_A_TABLE = {"from", "join", "into", "update", "table", "view", "using", "overwrite", "truncate", "exists", "on", "describe", "summarize"}


@dataclass
class Redirect:
    model: BaseRelation
    staged: BaseRelation
    # These statements run once the staged table has the model's name.
    put_off: list[str] = field(default_factory=list)

    def apply(self, sql: str) -> str:
        kept = []
        for tokens in statements(sql):
            written, words = "".join(token[0] for token in tokens), " ".join(token[0].lower() for token in tokens if not token["blank"])
            if not words:
                continue
            sent = written if words.startswith("show grants") else self._rewritten(tokens)
            if sent != written and ABOUT_THE_NAME.match(words):
                self.put_off.append(written)
            else:
                kept.append(sent)
        return "\n;".join(kept) or "select 1"

    def changes(self, sql: str) -> bool:
        """Says whether some statement would go to the staged table."""
        return str(self.staged) in self.apply(sql)

    def is_model(self, path: list[str]) -> bool:
        whole = [str(part).lower() for part in (self.model.database, self.model.schema, self.model.identifier)]
        return path in (whole, whole[1:])

    def _rewritten(self, tokens: list[re.Match[str]]) -> str:
        own, texts, before = str(self.model.identifier).lower(), [token[0] for token in tokens], ""
        qualified, is_read, is_shadowed = [], False, False
        for i, token in enumerate(tokens):
            path = path_of(token)
            following = next((later[0].lower() for later in tokens[i + 1 :] if not later["blank"]), "") if path == [own] else ""
            if self.is_model(path) or path == [own] and before in BEFORE_A_TABLE and self.is_model(["public", own]):
                texts[i], is_read = str(self.staged), True
            elif self.is_model(path[:-1]) or path[:-1] == [own]:  # one of its columns
                qualified.append(i)
            elif path == [own] and before in ("with", "recursive", ",") and following == "as":
                return "".join(str(self.staged) if self.is_model(path_of(other)) else other[0] for other in tokens)  # a WITH entry has its name
            elif path == [own]:
                is_shadowed = True  # as by an alias
            before = before if token["blank"] else token[0].lower()
        for i in qualified if is_read and not is_shadowed else []:
            texts[i] = f'"{self.staged.identifier}".{PART.findall(texts[i])[-1]}'
        return "".join(texts)


def path_of(token: re.Match[str]) -> list[str]:
    return [word.strip('"').lower() for word in PART.findall(token["name"] or "")]


def statements(sql: str) -> list[list[re.Match[str]]]:
    found: list[list[re.Match[str]]] = [[]]
    for token in TOKEN.finditer(sql):
        if token[0] == ";":
            found.append([])
        else:
            found[-1].append(token)
    return found
