//go:build !linux

package wan

import (
	"math"
	"net"
)

// Other systems keep their default sockets, and the lanes simply take turns.

func tuneLane(net.Conn, int) {}
func tuneControl(net.Conn)   {}
func roomIn(net.Conn) int    { return math.MaxInt }
