package order

// A CorePrice is what a second of a slot's time is worth: the bytes that the links carry for each such second.
// Work that spares the links more bytes than that shortens a night, and work that spares them fewer lengthens it.
type CorePrice float64

// PriceOfCores takes the bytes a second that some links carry, and the slots that feed them.
func PriceOfCores(rate, slots float64) CorePrice { return CorePrice(rate / max(slots, 1e-9)) }

// A Saving is a way to send fewer bytes, given as the bytes that it spares for a second of a slot's time.
type Saving float64

// These are from real jobs, but for Asking, which is less than was measured to allow for its many small tasks (journal/one-price.md).
const (
	TightCoding Saving = 16 << 20
	// Packing a part spares about a quarter of it, and PackingAgainstSlices nearly all, for the same work.
	Packing, PackingAgainstSlices Saving = 3500 << 10, 4 * 3500 << 10
	Asking                        Saving = 1 << 20
	// DenseText is for pieces that are all text, and allows for decoding them.
	DenseText Saving = 1 << 20
)

// Buys reports whether a saving is worth its time.
func (p CorePrice) Buys(s Saving) bool { return float64(s) > float64(p) }
