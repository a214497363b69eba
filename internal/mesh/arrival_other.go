//go:build !linux

package mesh

import (
	"net"
	"time"
)

// TimeArrivals knows nothing on other systems, so bytes seem to arrive when they are read.
func TimeArrivals(net.Conn) (arrived func() time.Time) { return time.Now }
