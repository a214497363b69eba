package client

import "time"

// Age has the client behave as if so much time had passed since it left its first node.
func (c *Client) Age(by time.Duration) {
	c.homing.mu.Lock()
	defer c.homing.mu.Unlock()
	if !c.homing.due.IsZero() {
		c.homing.due = c.homing.due.Add(-by)
	}
}

// IsHome reports whether calls go to the first node.
func (c *Client) IsHome() bool { return int(c.current.Load())%len(c.nodes) == 0 }
