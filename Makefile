# Entry points. Each installs the Debian packages that it lacks; CMake and Ninja do the building.
JOBS ?= $(shell scripts/count-jobs.sh)
# Many tests run a whole cluster, so fewer tests than compilers run at once.
TEST_JOBS ?= $(shell echo $$(($(JOBS) / 3 + 2)))
PREFIX ?= /usr/local
comma := ,

# The test programs that run under each sanitizer, by their CTest labels.
ASAN_SUITES = checker config fuzz net scenarios storage storage_sim
TSAN_SUITES = admin client emulator net server storage
ASAN_SEED_COUNT = 200

.PHONY: all demo test lint test-asan test-tsan install package clean packages
.NOTPARALLEL:

# $(call configure,DIRECTORY,SANITIZER)
configure = test -f $(1)/build.ninja || cmake -S . -B $(1) -G Ninja -DTIDELINE_SANITIZER=$(2)
# $(call build,DIRECTORY,TARGETS)
build = cmake --build $(1) --parallel $(JOBS) --target $(2)
# $(call run_tests,DIRECTORY,LABELS); without LABELS, all tests but the reproductions of known issues.
run_tests = ctest --test-dir $(1) --parallel $(TEST_JOBS) --output-on-failure --no-tests=error \
	$(if $(2),--label-regex "^($$(echo $(2) | tr ' ' '|'))$$",--label-exclude reproductions)

all: build/build.ninja
	$(call build,build,tideline tideline-sim)

packages:
	@scripts/install-packages.sh scripts/debian-packages.txt

build/build.ninja: | packages
	$(call configure,build)

demo: build/build.ninja
	$(call build,build,tideline)
	build/tideline demo

test: build/build.ninja
	$(call build,build,all)
	$(call run_tests,build)
	$(call run_tests,build,reproductions) --verbose

lint: build/build.ninja
	@scripts/install-packages.sh scripts/debian-lint-packages.txt
	$(call build,build,tideline_proto tideline_health_proto)
	scripts/lint.sh build $(JOBS)

test-asan: packages
	$(call configure,build-asan,address$(comma)undefined)
	$(call build,build-asan,tideline-sim $(ASAN_SUITES:=_test))
	$(call run_tests,build-asan,$(ASAN_SUITES))
	build-asan/tideline-sim --seed 1 --count $(ASAN_SEED_COUNT)

# Debian's gRPC is not instrumented, so ThreadSanitizer cannot see its synchronization.
test-tsan: export TSAN_OPTIONS = ignore_noninstrumented_modules=1 halt_on_error=1 \
	suppressions='$(CURDIR)/.ci/tsan-suppressions.txt'
test-tsan: packages
	$(call configure,build-tsan,thread)
	$(call build,build-tsan,$(TSAN_SUITES:=_test))
	$(call run_tests,build-tsan,$(TSAN_SUITES))

install: build/build.ninja
	$(call build,build,tideline tideline_client)
	cmake --install build --prefix $(PREFIX)

# Writes build/tideline_VERSION_ARCHITECTURE.deb.
package: build/build.ninja
	$(call build,build,tideline tideline_client)
	cd build && cpack

clean:
	rm -rf build build-asan build-tsan
