package duck

/*
extern void braidTap(void *, void *, void *);
extern void braidRelease(void *);
*/
import "C"

import (
	"slices"
	"unsafe"

	c "github.com/duckdb/duckdb-go-bindings"

	"braid/internal/kernel/lane"
)

// TapFunction is always true, and shows its arguments to the Tap of the running statement.
const TapFunction = "braid_tap"

// A Tap sees rows on their way through a statement, such as a COPY.
type Tap struct {
	Types []*Type // of the function's arguments
	See   func(*lane.Block) error

	block *lane.Block
}

// RunTapped is Run for a statement that may call TapFunction.
func (db *DB) RunTapped(sql string, tap Tap, sources ...*Source) error {
	if db.tap == nil { // so an instance that runs users' SQL never has the function
		db.registerTap()
	}
	tap.block, db.tap = lane.NewBlock(Kinds(tap.Types...)), &tap
	defer func() { db.tap = new(Tap) }()
	return db.Run(sql, sources...)
}

func (db *DB) registerTap() {
	f := c.CreateScalarFunction()
	defer c.DestroyScalarFunction(&f)
	anything, boolean := c.CreateLogicalType(c.TypeAny), c.CreateLogicalType(c.TypeBoolean)
	db.handles = append(db.handles, anything, boolean)
	c.ScalarFunctionSetName(f, TapFunction)
	c.ScalarFunctionSetVarargs(f, anything)
	c.ScalarFunctionSetReturnType(f, boolean)
	c.ScalarFunctionSetVolatile(f)
	c.ScalarFunctionSetSpecialHandling(f) // of NULL
	c.ScalarFunctionSetExtraInfo(f, hold(db), C.braidRelease)
	c.ScalarFunctionSetFunction(f, C.braidTap)
	c.RegisterScalarFunction(db.conn, f)
}

//export braidTap
func braidTap(pointer, chunk, result unsafe.Pointer) {
	info := c.FunctionInfo{Ptr: pointer}
	db := held[*DB](c.ScalarFunctionGetExtraInfo(info))
	block := db.tap.block
	block.Reset()
	takeChunk(c.DataChunk{Ptr: chunk}, db.tap.Types, block)
	if err := db.tap.See(block); err != nil {
		db.failure = err
		c.ScalarFunctionSetError(info, err.Error())
	}
	passed := unsafe.Slice((*bool)(c.VectorGetData(c.Vector{Ptr: result})), block.Rows)
	for i := range passed {
		passed[i] = true
	}
}

// EachFloat shows each lane of FLOAT or DOUBLE values in a column's lanes, at any depth. It numbers them, from the given
// number on, alike for every block, and gives the next number.
func (t *Type) EachFloat(lanes []lane.Lane, number int, see func(number int, floats *lane.Lane)) (next int, err error) {
	switch {
	case t.id == c.TypeDouble, t.id == c.TypeFloat:
		see(number, &lanes[1])
		number++
	case t.layout == record:
		lanes = lanes[1:]
		for i := 0; i < len(t.children) && err == nil; i++ {
			number, err = t.children[i].EachFloat(lanes, number, see)
			lanes = lanes[len(t.children[i].kinds):]
		}
	case t.HasFloat():
		elements := lane.NewBlock(t.children[0].kinds)
		for i := range lanes[1].Ends {
			if err := elements.Unpack(lanes[1].At(i)); err != nil {
				return 0, err
			}
		}
		return t.children[0].EachFloat(elements.Lanes, number, see)
	}
	return number, err
}

// HasFloat reports whether EachFloat would show anything.
func (t *Type) HasFloat() bool {
	return t.id == c.TypeDouble || t.id == c.TypeFloat || slices.ContainsFunc(t.children, (*Type).HasFloat)
}
