# Entry points. The only prerequisite is micromamba, mamba or conda on PATH.

SPLITPLAN_ENVIRONMENT ?= $(CURDIR)/build/env
CONDA := $(firstword $(shell command -v micromamba; command -v mamba; command -v conda || true))
DUCKDB_VERSION := $(shell sed -n 's/.*libduckdb=//p' environment.yml)
DUCKDB_SOURCE_SHA256 := 502bcc065fabfd50fece0549300d2710063ea540e74a2c57e6c7d36342227186
DUCKDB_SOURCE := $(SPLITPLAN_ENVIRONMENT)/src/duckdb-$(DUCKDB_VERSION)
ENVIRONMENT_STAMP := $(SPLITPLAN_ENVIRONMENT)/.created-$(firstword $(shell cksum environment.yml))
PEER_VERSION := 2.0.1-r.2
PEER_STAMP := build/peer/.installed-$(PEER_VERSION)
CLIENTS_STAMP := build/clients/.installed-$(firstword $(shell cksum tests/gateway/environment.yml))
# The releases that the upgrade tests run. A clone without history has none, and skips those tests.
RELEASES ?= 6fb4b1f8
RELEASE_STAMPS := $(foreach commit,$(RELEASES),\
	$(if $(shell git rev-parse --quiet --verify '$(commit)^{commit}' 2>/dev/null),build/releases/$(commit)/.built))
PREFIX ?= /usr/local
INSTALL_ROOT := $(DESTDIR)$(patsubst ~/%,$(HOME)/%,$(PREFIX))
JOB_COUNT ?= $(shell nproc)
# Cluster tests spend much of their time waiting.
TEST_PROCESS_COUNT ?= $(shell echo $$(((5 * $(JOB_COUNT) + 3) / 8)))
# After this timeout, pytest lists its unfinished tests and fails.
TEST_TIMEOUT_MINUTES ?= $(shell echo $$(($(JOB_COUNT) < 32 ? 1760 / $(JOB_COUNT) : 55)))
PYTEST = timeout --foreground --signal=INT --kill-after=2m $(TEST_TIMEOUT_MINUTES)m \
	pytest -q --print-modules --dist loadgroup -n $(TEST_PROCESS_COUNT)

export PATH := $(SPLITPLAN_ENVIRONMENT)/bin:$(PATH)
export AWS_EC2_METADATA_DISABLED := true
# micromamba can block forever while it compiles .pyc files: https://github.com/mamba-org/mamba/issues/4407
export MAMBA_COMPILE_PYC := false

CONFIGURE := cmake -S . -G Ninja --log-level=WARNING -DCMAKE_PREFIX_PATH=$(SPLITPLAN_ENVIRONMENT) \
	-DCMAKE_CXX_COMPILER=$(SPLITPLAN_ENVIRONMENT)/bin/x86_64-conda-linux-gnu-g++ \
	-DCMAKE_C_COMPILER=$(SPLITPLAN_ENVIRONMENT)/bin/x86_64-conda-linux-gnu-gcc \
	-DDUCKDB_VERSION=$(DUCKDB_VERSION) -DDUCKDB_SOURCE=$(DUCKDB_SOURCE)

.PHONY: build check test test-tools releases test-sanitizers lint demo bench wheel package install environment

build: build/build.ninja
	env ninja -C build -j $(JOB_COUNT) $(TARGETS)

check: build $(PEER_STAMP)
	env $(PYTEST) tests/unit tests/sql $(PYTEST_ARGUMENTS)

test: build test-tools releases
	env $(PYTEST) $(PYTEST_ARGUMENTS)

test-tools: $(PEER_STAMP) $(CLIENTS_STAMP)
	(command -v haproxy && command -v ip && command -v curl && command -v strace) >/dev/null \
		|| (apt-get update -qq && apt-get install -qq -y haproxy iproute2 curl strace)

releases: $(RELEASE_STAMPS)

test-sanitizers: build build-sanitizer-address build-sanitizer-thread
	env SPLITPLAN_SANITIZERS="address thread" SPLITPLAN_CLIENT_SANITIZER=address \
		$(PYTEST) tests/unit tests/client/test_client_lifecycle.py

build-sanitizer-address: TARGETS ?= unit_tests lib/splitplan.duckdb_extension
build-sanitizer-%: $(ENVIRONMENT_STAMP)
	env $(CONFIGURE) -B build/$* -DSANITIZER=$*
	env ninja -C build/$* -j $(JOB_COUNT) $(or $(TARGETS),unit_tests)

lint: build
	scripts/lint.sh

demo: build
	env PYTHONPATH=tests python -m bench.demo

bench: build $(PEER_STAMP)
	env PYTHONPATH=tests python -m bench.single_query $(BENCH_ARGUMENTS)

wheel package install: TARGETS = splitplan lib/splitplan.duckdb_extension

wheel: build
	rm -rf build/package
	scripts/package.sh build/package/splitplan
	scripts/package_wheel.sh build/package/splitplan build/package

package: wheel
	tar -czf build/package/splitplan-$$(build/bin/splitplan --version)-linux-x86_64.tar.gz -C build/package splitplan

# The bundled libraries stay in a private directory, where they cannot shadow the system's.
install: build
	scripts/package.sh "$(INSTALL_ROOT)/lib/splitplan"
	mkdir -p "$(INSTALL_ROOT)/bin"
	ln -sf ../lib/splitplan/bin/splitplan "$(INSTALL_ROOT)/bin/"
	ln -sf splitplan/lib/splitplan.duckdb_extension "$(INSTALL_ROOT)/lib/"

environment: $(ENVIRONMENT_STAMP)

build/build.ninja: $(ENVIRONMENT_STAMP)
	env $(CONFIGURE) -B build -DCMAKE_BUILD_TYPE=Release

# A release gets its own environment, because it would replace one whose environment.yml differs.
build/releases/%/.built:
	mkdir -p $(@D)
	git archive $* | tar -x -C $(@D)
	$(MAKE) -C $(@D) build TARGETS="splitplan lib/splitplan.duckdb_extension" \
		SPLITPLAN_ENVIRONMENT=$(CURDIR)/$(@D)/build/env
	touch $@

# The newer DuckDB is the benchmark's peer and the fuzzer's second oracle.
$(PEER_STAMP): $(ENVIRONMENT_STAMP)
	env npm install --silent --no-save --prefix build/peer @duckdb/node-api@$(PEER_VERSION)
	touch $@

# The gateway's tests run PostgreSQL's clients. conda-forge lacks pgJDBC, so Debian's package is unpacked beside them.
$(CLIENTS_STAMP):
	rm -rf $(@D)
	$(CONDA) env create --yes --quiet --prefix $(CURDIR)/$(@D) --file tests/gateway/environment.yml
	cd $(@D) && (apt-get download -qq libpostgresql-jdbc-java \
		|| (apt-get update -qq && apt-get download -qq libpostgresql-jdbc-java)) \
		&& dpkg-deb --extract libpostgresql-jdbc-java_*.deb pgjdbc
	touch $@

# libduckdb ships no C++ headers; they come from the source tree in DuckDB's npm package.
$(ENVIRONMENT_STAMP):
	$(if $(CONDA),,$(error micromamba, mamba or conda must be on PATH))
	rm -rf $(SPLITPLAN_ENVIRONMENT)
	$(CONDA) env create --yes --quiet --prefix $(SPLITPLAN_ENVIRONMENT) --file environment.yml
	mkdir -p $(DUCKDB_SOURCE)
	cd $(DUCKDB_SOURCE) && npm pack --silent duckdb@$(DUCKDB_VERSION) \
		&& echo "$(DUCKDB_SOURCE_SHA256)  duckdb-$(DUCKDB_VERSION).tgz" | sha256sum --check --quiet \
		&& tar -xzf duckdb-$(DUCKDB_VERSION).tgz --strip-components=3 package/src/duckdb
	touch $@
