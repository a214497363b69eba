//go:build !linux

package wan

import (
	"math"
	"net"
)

// Other systems keep their default sockets, and the lanes simply take turns.

// CheckBBR finds nothing, as there is no remedy here.
func CheckBBR() error { return nil }

func tuneLane(net.Conn, int)  {}
func tuneControl(net.Conn)    {}
func stranded(net.Conn) int64 { return 0 }
func roomIn(net.Conn) int     { return math.MaxInt }
