package place

import "math"

// A model finds the loads of least strain.
//
// Strain stands in for the time of the busiest resource, and is smooth: it is a
// sum over resources that rises steeply as each nears the busiest. Its slope is
// a resource's price. Unlike a plain maximum it still tells good from bad on
// the other links when one is swamped, and drivers that each lower it for their
// own job lower it together.
type model struct {
	*network
	kinds []*kind
	trees map[string]*tree // so that equal ways compare equal

	load  []float64 // by resource, in bytes
	price []float64 // by resource: the strain of one more byte

	steep int     // the steep part of a price is fullness to the power 2^steep
	scale float64 // 1 over the seconds at which a resource counts as full
	toll  float64 // for a byte on any link, so that none is sent for nothing
	fee   float64 // for a byte of a group that changes its reducer
	// second is the strain that a second's delay stands for. It turns the problem's Tolls into prices.
	second float64

	switching float64 // the fee, as a share of what a typical byte costs

	weight, groups float64 // of all the demands
	buffer         []use
	tally          []float64 // by resource; all 0 between calls
	bundles        []bundle
}

func (m *model) power(fullness float64) float64 {
	x := min(fullness, overfull)
	for range m.steep {
		x *= x
	}
	return x
}

// slope is the price of a resource under a load, and how fast that rises.
func (m *model) slope(r int, load float64) (price, rise float64) {
	unit := m.pace[r] * m.scale
	x := max(m.backlog[r]+load, crumb) * unit
	steep := m.power(x)
	price = (steep + gentle*x*x) * unit
	rise = (steep*float64(int(1)<<m.steep) + 2*gentle*x*x) * unit / max(m.backlog[r]+load, crumb)
	return price + m.levy(r), rise
}

// levy is the part of a resource's price that does not depend on its load.
func (m *model) levy(r int) float64 {
	if m.isLink(r) {
		return m.second*m.tolls[r] + m.toll
	}
	return m.second * m.tolls[r]
}

// lump is the strain that so many more bytes would add to a resource.
func (m *model) lump(r int, bytes float64) float64 {
	unit := m.pace[r] * m.scale
	if unit == 0 {
		return 0
	}
	from, step := max(m.backlog[r]+m.load[r], 0)*unit, bytes*unit
	to, exponent := from+step, float64(int(1)<<m.steep)
	strain := gentle * step * (from*to + step*step/3)
	if step*exponent < from/4 || from >= overfull {
		strain += step * m.power(from+step/2) // the difference below would cancel
	} else {
		strain += (to*m.power(to) - from*m.power(from)) / (exponent + 1)
	}
	return strain + m.levy(r)*bytes
}

// sharpen sets how steep strain is, and fits its scale to the present load.
func (m *model) sharpen(steep int) {
	span := max(m.span(m.load), 1e-9)
	m.steep, m.scale, m.toll, m.second = steep, 1/span, 0, 0
	var sum float64
	for r, bytes := range m.load {
		if bytes >= crumb {
			sum += m.power(m.busy(r, bytes) * m.scale)
		}
	}
	m.scale /= math.Pow(max(sum, 1), 1/float64(int(1)<<steep))
	m.reprice()
	level := m.bill()
	m.second = m.strainOfASecond()
	// A relay stores a piece before it passes it on. That costs little in a long
	// exchange of many groups, and much in a short one of few.
	relaying := min(1, 2*relaySeconds/span) + 0.5/m.groups
	m.toll = (thrift + relaying) * level / m.weight
	m.fee = m.switching * level / m.weight
	m.reprice()
}

// congestion is the part of a resource's price that its load makes.
func (m *model) congestion(r int) float64 { return max(0, m.price[r]-m.levy(r)) }

// strainOfASecond is what one more second's work would add on every resource that is in use.
func (m *model) strainOfASecond() (strain float64) {
	for r, bytes := range m.load {
		if bytes >= crumb {
			strain += m.congestion(r) / m.pace[r]
		}
	}
	return strain
}

// delays is a Placement's Delays. A resource that the load does not use may be swamped by other work, and
// then has a huge price though it delays nothing here. So none counts for more than the dearest in use.
func (m *model) delays() [][]float64 {
	var dearest float64
	for r, bytes := range m.load {
		if bytes >= crumb {
			dearest = max(dearest, m.congestion(r))
		}
	}
	seconds := inverse(m.strainOfASecond())
	delay := func(r int) float64 { return min(dearest, m.congestion(r)) * seconds }
	delays := perLink(m.network, func(from, to int) float64 { return delay(m.link(from, to)) })
	for s := range m.up.all() {
		delays[s][s] = delay(m.compute(s))
	}
	return delays
}

// bill is what the whole load costs at the present prices.
func (m *model) bill() (cost float64) {
	for r, bytes := range m.load {
		if bytes >= crumb {
			cost += bytes * m.price[r]
		}
	}
	return cost
}

func (m *model) reprice() {
	for r, pace := range m.pace {
		if pace > 0 {
			m.price[r], _ = m.slope(r, m.load[r])
		}
	}
}

func (m *model) repriceUses(uses []use) {
	for _, u := range uses {
		m.price[u.resource], _ = m.slope(u.resource, m.load[u.resource])
	}
}

// A tariff is what bytes on a resource cost.
type tariff func(r int, bytes float64) float64

// posted charges the present price, however many bytes there are.
func (m *model) posted(r int, bytes float64) float64 { return m.price[r] * bytes }

func (t tariff) total(uses []use) (cost float64) {
	for _, u := range uses {
		cost += t(u.resource, u.bytes)
	}
	return cost
}
