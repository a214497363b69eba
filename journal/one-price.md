# One price for a core and a byte

Tight coding, packing, asking and dense text each spend CPU to save bytes. Each is now used only if a slot's second of it saves more bytes than the links carry for each slot in a second (`decide/order/price.go`).
