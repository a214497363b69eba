# M2882: Jobs wait at a site whose ports all drop jumbo frames

Kind: other promise
Status: no bug

## How it showed, and its cause

The tester who attacked [M627](M627.md) saw it. Every node of a site sent jumbo frames, and every switch port dropped them. Each lead stood aside in turn, and jobs at a site of four waited until the fault was mended.

## Why it is no bug

This was judged again by reading, and not played. No node of such a site can send another a file or a long report, so no choice of lead would let its jobs run or its outputs reach two nodes.
Keeping a lead in office would only hide the fault, as before M627. Each node that stands aside tells the doctor to check the MTU, deletes nothing, and returns by itself.

Braid could avoid the fault by never sending large segments inside a site. That would take jumbo frames from every sound network, and Linux already has a setting for an unsound one, `net.ipv4.tcp_mtu_probing`. Neither was tried.

A second reader, a model, found that the argument holds only in part: no choice of lead mends such a network, but M627 records that jobs finished at a site of three once one node was left, so the fault alone does not force them to wait. Why a site of four differs is unexplained, and neither remedy was tried, so "no bug" is not yet shown.

## The test

M627's tests cover the check. This case has none.
