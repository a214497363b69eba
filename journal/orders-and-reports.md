# Orders say what should exist; reports say what does

**Problem.** A job must outlive the loss of any node, lead, driver, connection or site, at any step. With messages that
mean "do this now", each of those losses needs its own recovery path, and the paths multiply: five kinds of loss times
about ten steps. Those paths run rarely, so they are where the bugs would live.

**Options.**

1. *Commands with acknowledgements and retries,* the driver tracking each task. Rejected unbuilt: it puts per-task
   traffic on the links, which the design forbids, and a new driver would need a log of what the old one had sent.
2. *Job state in the ledger,* a record for each group. A write costs one or two round trips and goes to seven voters, and a
   large job has hundreds of groups with five steps each. Rejected unbuilt on that arithmetic.
3. *Two pictures, compared.* The driver sends what it wants (feeds, layouts, steps), the lead sends what it holds, and each
   side works out the difference whenever either picture changes. A new connection begins with the whole picture.

**Chosen: 3.** There is no recovery code in `job` or `lead` for a lost piece. The holding disappears, the step that made it
is wanted again, and it is redone; if nothing wants it any more, it is not. A new lead is a new connection. A new
driver needs one extra thing, the old driver's *choices* (which cannot be worked out again while a site is dark), so every
site is sent all of them and any site can hand them back (`job/recall.go`). The first night ever run
(`bench/run night --scale 0.01 --seed 1`, with a kill, a pause and a wipe) gave `bad=0` with no fault-specific debugging.

**Rule 4 became structural** (superseded: [a piece now carries its run](runs-in-labels.md)). The design has each piece carry a fingerprint of each share's run. Since groups are cut only
after every site has mapped, the runs are known by then, so they go into the layout's *name* instead. A piece carries only
that name. A site whose rerun differs cannot make pieces for the layout; it reports its new run, the driver makes a new
layout, and the old pieces can never be picked up again. Likewise a feed's name includes the fingerprint of every part that
it reads. That is stricter than the rule, and costs 12 bytes a piece rather than 8 for each share. ([An early start](early-start.md) later let a
layout name its runs one by one.)

**Wrong guess.** The first protocol had a "forget this stage" order. Thinking through a holding that is in flight while its
stage is forgotten and then ordered again showed a stall: the driver would believe in a piece that was gone. Taking orders
back is now done by sending the whole picture again, and the order was deleted.
