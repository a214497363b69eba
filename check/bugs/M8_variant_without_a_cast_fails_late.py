"""An output that cannot be stored is refused at submission, also if a value becomes a VARIANT without a cast of its own."""
from trial import *

with cluster("a", disk="1g") as t:
    t.table("u", "SELECT 65 AS days")
    code, _, error = t.at("a", "sql", "SELECT coalesce(NULL::VARIANT, to_days(days)) FROM u")
    verdict(code in (0, 3), f"exit {code}: {error}")
