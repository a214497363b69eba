package driver

import "testing"

// The tests of package node have the runtime write real reports. These are the ones
// that a test cannot bring about at will.
func TestOnlyACrashInAJobsOwnWorkIsBlamedOnIt(t *testing.T) {
	const (
		driving = "goroutine 7 [running labels:{\"driving\": \"job-1a-1-x@4\"}]:\n"
		inPin   = "braid/internal/driver.(*attempt).pinned(...)\n\tpin.go:20\n\n"
		inMesh  = "braid/internal/mesh.(*conn).read(...)\n\tconn.go:20\ncreated by braid/internal/driver.(*attempt).prepare\n\n"
	)
	if attempt, epoch, how := blame("panic: oops\n\n" + driving + inPin); attempt != "job-1a-1-x" || epoch != 4 || how != "panic: oops" {
		t.Errorf("blamed %q in epoch %d for %q", attempt, epoch, how)
	}
	for what, report := range map[string]string{
		"a kill":                     "",
		"a signal":                   "SIGQUIT: quit\nPC=0x1 m=0 sigcode=0\n\n" + driving + inPin,
		"another goroutine's crash":  "panic: oops\n\ngoroutine 3 [running]:\n" + inPin + driving + inPin,
		"a label that was inherited": "panic: oops\n\n" + driving + inMesh + "goroutine 3 [select]:\n" + inPin,
	} {
		if attempt, _, _ := blame(report); attempt != "" {
			t.Errorf("%s was blamed on %s", what, attempt)
		}
	}
}
