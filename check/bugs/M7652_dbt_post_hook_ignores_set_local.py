"""SET LOCAL at the start of a post-hook holds for the hook's next statement. It needs bin/tools/dbt.

The control is the same text as a pre-hook. 20:00 in UTC on 1 January is 2 January in Tokyo.
"""
from client_sessions import *

HOOK = "set local timezone = 'Asia/Tokyo'; create or replace table mart.%s as select timestamptz '2027-01-01 20:00+00'::date::varchar as day"

with serving("a/1") as c:
    dbt = Dbt(c.root / "p")
    dbt.write("models/m.sql", "{{ config(materialized='table', pre_hook=" + repr(HOOK % "earlier") + ", post_hook=" + repr(HOOK % "later") + ") }} select 1 as k")
    assert dbt("run") == {"m": "success"}, dbt.said
    control = run("FROM mart.earlier")
    assert control == [("2027-01-02",)], control
    got = run("FROM mart.later")
verdict(got == control, f"the pre-hook wrote {control}, and the post-hook {got}")
