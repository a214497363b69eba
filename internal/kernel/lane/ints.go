package lane

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

const (
	// sampleRows is how many rows each way of coding is tried on.
	sampleRows = 512
	// A small block's trials take leastTrialRows, or one row in mostTrialStride if that is more.
	leastTrialRows, mostTrialStride = 128, 32
	// bias, in bits a row, is what a more involved way must save to be chosen.
	bias = 0.1
	// Only so many earlier series are tried as guesses, and as masks.
	maxGuesses, maxMasks = 4, 3
)

// The ways to code a series of integers.
const (
	allZero = iota
	constant
	guessed
	listed
	// sortedFlag is added if the rows are sorted by this series, among ties.
	sortedFlag = 4
)

// A guess says what is taken from each value before it is coded.
type guess int

const (
	nothing     guess = iota
	rowBefore         // for sorted keys
	halfBefore        // the last row on the same side of the mask
	firstSeries       // + i: the same row of history[i], as a maximum follows its minimum
)

// A mask parts the rows into two halves that are coded apart.
type mask int

const (
	noMask     mask = iota
	tiedMask        // rows that equal the one before in all sorted series so far
	firstLeast      // + i: rows where history[i] is least, such as NULL flags of 0 or counts of 1
)

// A recipe is a mask, and a guess for each half.
type recipe struct {
	mask    mask
	guesses [2]guess
}

// A series is integers, one a row, that are already coded.
type series struct {
	values []int64
	least  int64
	halves bool // being least parts the rows well
}

// A model codes series of one length, each with the help of those before.
type model struct {
	*tight
	rows    int
	history []series
	tied    []uint8 // nil until a series is sorted
	// plain forbids lists, which bounds the decoder's depth.
	plain bool
}

func (m *model) remember(values []int64, sorted bool) {
	s, least := series{values: values, least: slices.Min(values)}, 0
	if m.in == nil { // only the writer chooses masks
		sample := sampleOf(values)
		for _, value := range sample {
			least += int(bit(value == s.least))
		}
		s.halves = 50*least > len(sample) && least < len(sample)
	}
	m.history = append(m.history, s)
	if !sorted {
		return
	}
	if m.tied == nil {
		m.tied = slices.Repeat([]uint8{1}, m.rows)
		m.tied[0] = 0
	}
	for i := 1; i < len(values); i++ {
		m.tied[i] &= bit(values[i] == values[i-1])
	}
}

func bit(b bool) uint8 {
	if b {
		return 1
	}
	return 0
}

// isSorted reports whether the values mostly go one way among tied rows.
func (m *model) isSorted(values []int64) bool {
	var up, down int
	for i := 1; i < len(values); i++ {
		if m.tied == nil || m.tied[i] == 1 {
			up, down = up+int(bit(values[i] > values[i-1])), down+int(bit(values[i] < values[i-1]))
		}
	}
	return 8*min(up, down) < max(up, down)
}

func (m *model) half(k mask, row int) uint8 {
	switch k {
	case noMask:
		return 0
	case tiedMask:
		return m.tied[row]
	}
	s := &m.history[k-firstLeast]
	return bit(s.values[row] == s.least)
}

// guess needs the values before the row, and the last one in its half.
func (m *model) guess(g guess, values []int64, row int, last int64) int64 {
	switch {
	case g == halfBefore:
		return last
	case g >= firstSeries:
		return m.history[g-firstSeries].values[row]
	case g == rowBefore && row > 0:
		return values[row-1]
	}
	return 0
}

// bestGuess tries each guess on some rows of one half.
func (m *model) bestGuess(values []int64, k mask, rows []int) (best guess, size float64) {
	guesses := []guess{nothing, rowBefore}
	if k != noMask {
		guesses = append(guesses, halfBefore)
	}
	for i := max(len(m.history)-maxGuesses, 0); i < len(m.history); i++ {
		guesses = append(guesses, firstSeries+guess(i))
	}
	size = math.Inf(1)
	residues := make([]int64, len(rows))
	for _, g := range guesses {
		for i, row := range rows {
			before := row - 1
			for g == halfBefore && before > max(row-64, 0) && m.half(k, before) != m.half(k, row) {
				before--
			}
			residues[i] = values[row] - m.guess(g, values, row, values[before])
		}
		if _, bits := fit(residues); bits+bias*float64(len(rows)) < size {
			best, size = g, bits
		}
	}
	return best, size
}

// search finds the best recipe on a sample, and its bits a row.
func (m *model) search(values []int64) (best recipe, size float64) {
	masks := []mask{noMask}
	if m.tied != nil {
		masks = append(masks, tiedMask)
	}
	for i, s := range slices.Backward(m.history) {
		if s.halves && len(masks) < 2+maxMasks {
			masks = append(masks, firstLeast+mask(i))
		}
	}
	size = math.Inf(1)
	for _, k := range masks {
		var halves [2][]int
		for row := m.rows - 1; row > 0; row -= trialStride(m.rows) {
			h := m.half(k, row)
			halves[h] = append(halves[h], row)
		}
		if k != noMask && (halves[0] == nil || halves[1] == nil) {
			continue
		}
		r, perRow := recipe{mask: k}, 0.0
		for h, rows := range halves {
			if rows != nil {
				g, bits := m.bestGuess(values, k, rows)
				r.guesses[h] = g
				perRow += bits/float64(len(halves[0])+len(halves[1])) + tableBits/float64(m.rows)
			}
		}
		if perRow+bias < size {
			best, size = r, perRow
		}
	}
	return best, size
}

// tableBits is about what a half's scale and bins take to describe.
const tableBits = 200

func (m *model) putInts(values []int64) {
	switch lo, hi := bounds(values); {
	case lo == 0 && hi == 0:
		m.out = append(m.out, allZero)
		return
	case lo == hi:
		m.out = binary.AppendVarint(append(m.out, constant), lo)
		return
	}
	start, sorted := len(m.out), m.isSorted(values)
	r, size := m.search(values)
	m.out = append(m.out, guessed+sortedFlag*bit(sorted))
	m.putGuessed(values, r)
	if !m.plain && suitsList(sampleOf(values), size) && m.tryList(values, start) {
		return
	}
	m.remember(values, sorted)
}

func (m *model) putGuessed(values []int64, r recipe) {
	m.out = appendCount(appendCount(m.out, int(r.mask)), int(r.guesses[0]))
	if r == (recipe{}) {
		m.putResidues(values)
		return
	}
	if r.mask != noMask {
		m.out = appendCount(m.out, int(r.guesses[1]))
	}
	for h, rows := range m.halves(r.mask) {
		residues, last := resize(&m.residues, len(rows)), int64(0)
		switch g := r.guesses[h]; g {
		case nothing:
			gatherInts(residues, values, rows)
		case rowBefore:
			for i, row := range rows {
				if residues[i] = values[row]; row > 0 {
					residues[i] -= values[row-1]
				}
			}
		case halfBefore:
			for i, row := range rows {
				residues[i], last = values[row]-last, values[row]
			}
		default:
			other := m.history[g-firstSeries].values
			for i, row := range rows {
				residues[i] = values[row] - other[row]
			}
		}
		m.putResidues(residues)
	}
}

// halves lists the rows of each half, until the next call. A loop over one half has no branch on the mask to mispredict.
func (m *model) halves(k mask) [2][]int32 {
	for len(m.everyRow) < m.rows {
		m.everyRow = append(m.everyRow, int32(len(m.everyRow)))
	}
	if k == noMask {
		return [2][]int32{m.everyRow[:m.rows]}
	}
	first, second, n := resize(&m.parted[0], m.rows), resize(&m.parted[1], m.rows), 0
	for row := range first {
		first[row-n], second[n] = int32(row), int32(row)
		n += int(m.half(k, row))
	}
	return [2][]int32{first[:m.rows-n], second[:n]}
}

// suitsList guesses whether listing repeated values once would beat so many bits
// a row. Small values that repeat do not count, as they have a bin each anyway.
func suitsList(sample []int64, size float64) bool {
	slices.Sort(sample)
	step, rows := commonStep(sample, sample[0]), float64(len(sample))
	var plain, listed float64
	for lo, hi := 0, 1; lo < len(sample); lo, hi = hi, hi+1 {
		for hi < len(sample) && sample[hi] == sample[lo] {
			hi++
		}
		n := hi - lo
		width := float64(n * (bits.Len64(uint64(sample[lo]-sample[0])/uint64(step)) + 1))
		if plain += width; n > 1 {
			width = float64(n)*mass(len(sample))/rows - mass(n)
		}
		listed += width
	}
	return listed/rows+1 < min(size, plain/rows)
}

// tryList codes the values again as a list and places in it. That replaces
// what was written from start on, if it is smaller.
func (m *model) tryList(values []int64, start int) bool {
	entries, places := makeList(m.rows, func(row int) int64 { return values[row] })
	if entries == nil {
		return false
	}
	end, trial := len(m.out), *m
	trial.tied, trial.plain = slices.Clone(m.tied), true
	m.out = appendCount(append(m.out, listed), len(entries))
	m.apart(len(entries)).putInts(entries)
	trial.putInts(places)
	if len(m.out)-end >= end-start {
		m.out = m.out[:end]
		return false
	}
	m.out, m.history, m.tied = append(m.out[:start], m.out[end:]...), trial.history, trial.tied
	return true
}

// apart is a model for series of another length.
func (t *tight) apart(rows int) *model { return &model{tight: t, rows: rows, plain: true} }

// getInts gives nil for all zeros, and after damage.
func (m *model) getInts() []int64 {
	switch way := m.in.byte(); {
	case way == constant:
		return slices.Repeat([]int64{m.in.varint()}, m.rows)
	case way&^sortedFlag == guessed && m.rows > 0:
		values := m.getGuessed()
		m.remember(values, way&sortedFlag != 0)
		return values
	case way == listed && !m.plain:
		entries := m.apart(m.in.count(m.rows)).getAll()
		values := slices.Clone(m.getPlaces(len(entries)))
		for i, place := range values {
			values[i] = entries[place]
		}
		return values
	case way != allZero:
		m.in.fail()
	}
	return nil
}

// getAll is getInts with every row there.
func (m *model) getAll() []int64 {
	if values := m.getInts(); values != nil {
		return values
	}
	return make([]int64, m.rows)
}

// getPlaces reads places in a list of n entries. It gives nil after damage.
func (m *model) getPlaces(n int) []int64 {
	m.plain = true
	places := m.getAll()
	m.plain = false
	if lo, hi := bounds(places); lo < 0 || hi >= int64(n) {
		m.in.fail()
		return nil
	}
	return places
}

func (m *model) getGuessed() []int64 {
	lastGuess := int(firstSeries) + len(m.history) - 1
	r := recipe{mask: mask(m.in.count(int(firstLeast) + len(m.history) - 1))}
	if r.guesses[0] = guess(m.in.count(lastGuess)); r == (recipe{}) {
		return m.getResidues(make([]int64, m.rows))
	}
	if r.mask == tiedMask && m.tied == nil {
		m.in.fail()
		r.mask = noMask
	}
	if r.mask != noMask {
		r.guesses[1] = guess(m.in.count(lastGuess))
	}
	values, halves := make([]int64, m.rows), m.halves(r.mask)
	for h, rows := range halves {
		residues, last := m.getResidues(resize(&m.residues, len(rows))), int64(0)
		switch g := r.guesses[h]; g {
		case nothing, rowBefore:
			for i, row := range rows {
				values[row] = residues[i]
			}
		case halfBefore:
			for i, row := range rows {
				last += residues[i]
				values[row] = last
			}
		default:
			other := m.history[g-firstSeries].values
			for i, row := range rows {
				values[row] = residues[i] + other[row]
			}
		}
	}
	// Rows that follow the row before come last, since that may be of either half.
	if h := slices.Index(r.guesses[:], rowBefore); h >= 0 {
		if r.guesses[0] == r.guesses[1] {
			halves = m.halves(noMask)
		}
		for _, row := range halves[h] {
			if row > 0 {
				values[row] += values[row-1]
			}
		}
	}
	return values
}
