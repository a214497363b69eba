package main

// A node makes many short system calls, and Go's monitor thread wakes every 20 µs for as long as they come. That took an eighth of
// a node's CPU time. With a timer slack Linux lets its sleeps last longer (journal/fixed-costs.md). Data on a socket still wakes a thread at once,
// and a link's pacer keeps a queue of 4 ms against late timers. The ledger's member inherits the slack.
//
// A thread takes its slack from the one that made it, and Go starts its monitor before any Go code runs. So this is in C.

/*
#include <string.h>
#include <sys/prctl.h>

// glibc gives a constructor the arguments of main.
__attribute__((constructor)) static void slackenNodeTimers(int argc, char **argv) {
	const unsigned long nanoseconds = 1000000;
	if (argc > 1 && strcmp(argv[1], "node") == 0) {
		prctl(PR_SET_TIMERSLACK, nanoseconds, 0, 0, 0); // a failure costs only CPU time
	}
}
*/
import "C"
