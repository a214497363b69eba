package sample

import "braid/internal/base/piece"

// These are all of the package's constants. "By hand" means that no measurement chose the value.

// How many groups.
const (
	// Smallest is the bytes of a group below which a task's fixed cost outweighs its work. Source: by hand.
	Smallest = 384 << 10
	// largest is the bytes of a group above which a reduce would strain a small node's memory. Source: by hand.
	largest = 64 << 20
	// Between those, n groups have n times balance bytes each, so that the cost of more tasks and the gain of a
	// shorter tail grow alike. Source: journal/placement.md, "How many groups", for the gain; by hand for the value.
	balance = 8 << 10
	// A seam that would leave a group only a leastSide-th of the even size is passed over. Source: by hand.
	leastSide = 8
)

// How many marks. A sample crosses a link while that link has nothing else to do. Source: by hand.
const (
	// A side has a mark for each bytesPerMark, which keeps its sample near a thousandth of it, but at
	// least leastMarks. Beyond usualMarks, it has marksPerGroup for each group of the largest size.
	bytesPerMark, leastMarks, usualMarks, marksPerGroup = 24 << 10, 8, 1536, 8
	// mostKeyBytes bounds the keys in one side's sample, and those in a layout's bounds, with markBytes for the rest
	// of each mark. All of a share's sides together have twice that.
	// Several of either must fit in one message of 64 MiB, on a stream that all jobs share. It takes
	// terabytes with long keys to reach it, and their groups then grow beyond the largest size.
	mostKeyBytes, markBytes = 8 << 20, 16
)

// Hot keys. Source: by hand.
const (
	// A key is worth a new plan if it has the bytes of hotGroups groups, and at least leastHot bytes.
	hotGroups, leastHot = 4, 2 << 20
	// mostHot keys are named to the planner, which writes them into SQL. A plan must stay under 16 MiB, even with keys of 1 KiB.
	mostHot = 256
	// heavyBytes at a site keep a key in its sample whatever its lot. Sixteen sites with less could not make it hot.
	heavyBytes = piece.HotBytes / 16
	// A glimpse keeps the keys that have one row in rarest and lightest bytes, or else heavyBytes.
	rarest, lightest = 512, 64 << 10
)
