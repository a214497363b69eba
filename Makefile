# Needs Go and a C++ compiler (DuckDB is linked in). Go fetches all the rest. docs/testing.md tells of the tests.

CORES := $(shell nproc)
# Linking DuckDB into a test takes over a gigabyte, so on four cores two packages run at once.
QUICK_PACKAGES_AT_ONCE := $(shell echo $$(( ($(CORES) + 1) / 2 )))

.PHONY: build dist demo test test-all test-suite test-sim test-judge reproduce lint lint-python tools clean

build:
	go build -o bin/braid ./cmd/braid

# The version is the commit's tag, or else its time and hash. docs/install.md tells of the archive.
dist: PLATFORM = $(shell go env GOOS)-$(shell go env GOARCH)
dist:
	rm -rf bin/dist
	go build -trimpath -ldflags '-s -w' -o bin/dist/braid/braid ./cmd/braid
	cp -r --parents README.md CHANGELOG.md adapters deploy docs examples bench/lab.md bench/scenario.md bin/dist/braid
	cd bin/dist && name=braid-$$(braid/braid --version | sed -n 's/^braid version //p' | tr -d '()')-$(PLATFORM) && mv braid $$name && \
		tar --create --gzip --owner 0 --group 0 --file $$name.tar.gz $$name && sha256sum $$name.tar.gz | tee SHA256SUMS

# STAY=1 leaves it running. LISTEN=HOST:PORT fixes the dashboard's address, as a container needs.
demo: build
	bin/braid demo $(if $(STAY),--stay) $(if $(LISTEN),--listen $(LISTEN))

# -count=1, because the test cache cannot see what goes into the binary that clusters run.
test: lint
	go test -short -p $(QUICK_PACKAGES_AT_ONCE) ./...
	go test -count=1 ./internal/lab -run '^TestAJobOutlivesANodeAndASite$$'

# It needs root, and the tools. A test that lacks its tool fails here, where elsewhere it is skipped.
# Its parts run in turn, since tests of real processes miss their moments on a crowded machine. Each runs even if another has failed.
test-all: export PATH := $(CURDIR)/bin/tools:$(CURDIR)/bin/tools/python/bin:$(PATH)
test-all: export BRAID_NEED_TOOLS := 1
test-all: build tools
	$(MAKE) --keep-going --old-file tools --old-file build lint-python test-sim test-judge test-suite

# The Go tests under the race detector, and the reproductions. ONLY_NEW=1 goes by .ci/results.txt where that has this very code.
test-suite: build tools
	bin/tools/python/bin/python -B check/suite.py $(if $(ONLY_NEW),--only-new)

# A seed is played by one goroutine, so the race detector could only find state that seeds share. A few seeds show that.
test-sim:
	go test -count=1 -timeout 60m ./internal/sim
	go test -count=1 -timeout 60m -race -short ./internal/sim

test-judge: tools
	bin/tools/python/bin/python -B -m unittest discover check

# Plays every known bug's reproduction on real processes.
reproduce: build tools
	bin/tools/python/bin/python -B check/bugs/run --jobs $$(( ($(CORES) + 1) / 2 ))

lint:
	@unformatted=$$(gofmt -l .); test -z "$$unformatted" || { echo "run gofmt -w on:" $$unformatted; exit 1; }
	go vet ./...
	go tool staticcheck ./...

lint-python: tools
	.ci/lint-python

tools:
	.ci/tools

clean:
	rm -rf bin
