//go:build !linux

package lane

func askForHugePages([]byte) {}
