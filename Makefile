# Needs Go and a C++ compiler (DuckDB is linked in). Go fetches all the rest.

# Many tests start a cluster of processes, so fewer run at once than there are cores.
AT_ONCE := $(shell echo $$(( ($$(nproc) + 7) / 8 )))
PACKAGES_AT_ONCE := $(shell echo $$(( ($$(nproc) + 5) / 6 )))

.PHONY: build demo test reproduce lint clean

build:
	go build -o bin/braid ./cmd/braid

# STAY=1 leaves it running. LISTEN=HOST:PORT fixes the dashboard's address, as a container needs.
demo: build
	bin/braid demo $(if $(STAY),--stay) $(if $(LISTEN),--listen $(LISTEN))

# -count=1, because the test cache cannot see what goes into the binary that clusters run.
# The slowest packages are named first, so that none of them is left to run alone at the end.
test: lint
	go test -race -count=1 -timeout 60m -p $(PACKAGES_AT_ONCE) -parallel $(AT_ONCE) ./internal/sim ./internal/node ./internal/plan ./...

# Plays every known bug's reproduction on real processes or, for small disks, in the simulator, and tests the recorded check's judge. It needs root.
reproduce: build
	.ci/tools
	go test -count=1 -timeout 30m ./internal/sim -run TestJobsThatEachFitAloneAllFinish -fit-ranges
	bin/tools/python/bin/python -B -m unittest discover check
	bin/tools/python/bin/python check/bugs/run --jobs $$(( ($$(nproc) + 2) / 3 ))

lint:
	@unformatted=$$(gofmt -l .); test -z "$$unformatted" || { echo "run gofmt -w on:" $$unformatted; exit 1; }
	go vet ./...
	go tool staticcheck ./...

clean:
	rm -rf bin
