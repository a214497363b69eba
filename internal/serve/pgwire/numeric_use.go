package pgwire

import "strconv"

// A castUse is what a query does with a cast to numeric, where the client never sees the cast's own type. A column that
// is cast there can keep more than DuckDB's three places.
type castUse struct {
	// divides says that the cast is one side of a division, which DuckDB does in doubles anyway. SQLAlchemy adds such casts by itself.
	divides bool
	// places is how many round(x::numeric, n) needs so as not to round twice. Many more would show a double's binary error, and round 2.675 down.
	places int
}

// useOfCast is called before the type is added to the phrase, with the words that follow the type.
func (p *phrase) useOfCast(after []word) castUse {
	const sparePlaces, mostPlaces = 7, 15
	start := p.operand()
	if start >= len(p.words)-1 {
		return castUse{}
	}
	next := func(i int) string {
		if i < len(after) {
			return after[i].text
		}
		return ""
	}
	if p.at(len(p.words)-1) == "as" {
		if next(0) != ")" {
			return castUse{}
		}
		start, after = start-2, after[1:]
	}
	if p.at(start-2) == "round" && p.at(start-1) == "(" && (next(0) == ")" || next(0) == ",") {
		n, _ := strconv.Atoi(next(1)) // there may be none
		return castUse{places: min(n, mostPlaces) + sparePlaces}
	}
	isDivisor, isDividend := p.at(start-1) == "/" && p.at(start-2) != "/", next(0) == "/" && next(1) != "/"
	return castUse{divides: isDividend || isDivisor && next(0) != "::" && next(0) != "["}
}
