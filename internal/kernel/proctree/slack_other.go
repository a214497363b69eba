//go:build !linux

package proctree

import "time"

// WithTimerSlack only calls start, since other systems have no such setting.
func WithTimerSlack(_ time.Duration, start func() error) error { return start() }
