# Entry points. Each installs the Debian packages that it lacks; CMake and Ninja do the building.
JOBS ?= $(shell scripts/count-jobs.sh)
# Many real-time tests run a whole cluster, so fewer of them than compilers run at once.
TEST_JOBS ?= $(shell echo $$(($(JOBS) / 2 + 1)))
PREFIX ?= /usr/local
comma := ,

# Suites are CTest labels. The deterministic ones read no real clock, so they may saturate the machine.
DETERMINISTIC_SUITES = admission checker config controller fuzz import protocol scenarios sim storage_sim
ASAN_SUITES = checker config fuzz net scenarios storage storage_sim
TSAN_SUITES = admin client emulator net server storage
ASAN_SEED_COUNT = 200

.PHONY: all demo test lint test-asan test-tsan test-programs asan-programs tsan-programs install package clean \
	packages lint-packages
.NOTPARALLEL:

# $(call configure,DIRECTORY,SANITIZER)
configure = test -f $(1)/build.ninja || cmake -S . -B $(1) -G Ninja -DTIDELINE_SANITIZER=$(2)
# $(call build,DIRECTORY,TARGETS)
build = cmake --build $(1) --parallel $(JOBS) --target $(2)
# $(call match_suites,SUITES) is the regular expression for exactly these labels.
match_suites = "^($$(echo $(1) | tr ' ' '|'))$$"
# $(call run_ctest,DIRECTORY,JOB_COUNT)
run_ctest = ctest --test-dir $(1) --parallel $(2) --output-on-failure --no-tests=error --max-width 100 $(CTEST_FLAGS)
# $(call run_suites,DIRECTORY,JOB_COUNT,SUITES)
run_suites = $(call run_ctest,$(1),$(2)) --label-regex $(call match_suites,$(3))

all: build/build.ninja
	$(call build,build,tideline tideline-sim)

packages:
	@scripts/install-packages.sh scripts/debian-packages.txt

lint-packages:
	@scripts/install-packages.sh scripts/debian-lint-packages.txt

# The compiler optimizes the server for a profile of the built-in workloads. It is recorded once, until `make clean`.
PROFILE_DIRECTORY = build-profile/profile
# $(call configure_profile_step,DIRECTORY,STEP)
configure_profile_step = cmake -S . -B $(1) -G Ninja -DTIDELINE_PROFILE_STEP=$(2) \
	"-DTIDELINE_PROFILE_DIRECTORY=$(CURDIR)/$(PROFILE_DIRECTORY)"

$(PROFILE_DIRECTORY)/complete: | packages
	$(call configure_profile_step,build-profile,generate)
	$(call build,build-profile,tideline-replay)
	rm -rf $(PROFILE_DIRECTORY)
	scripts/record-profile.sh build-profile $(JOBS)
	touch $@

build/build.ninja: $(PROFILE_DIRECTORY)/complete | packages
	$(call configure_profile_step,build,use)

demo: build/build.ninja
	$(call build,build,tideline)
	build/tideline demo

test-programs: build/build.ninja
	$(call build,build,all)

test: test-programs
	$(call run_suites,build,$(JOBS),$(DETERMINISTIC_SUITES))
	$(call run_ctest,build,$(TEST_JOBS)) --label-exclude $(call match_suites,$(DETERMINISTIC_SUITES) reproductions)
	$(call run_suites,build,1,reproductions) --verbose

# The linters have their own directory for the compile commands and generated headers, to run beside a build.
lint: packages lint-packages
	$(call configure,build-lint)
	$(call build,build-lint,proto/all)
	scripts/lint.sh build-lint $(JOBS)

asan-programs: packages
	$(call configure,build-asan,address$(comma)undefined)
	$(call build,build-asan,tideline-sim $(ASAN_SUITES:=_test))

test-asan: asan-programs
	$(call run_suites,build-asan,$(TEST_JOBS),$(ASAN_SUITES))
	build-asan/tideline-sim --seed 1 --count $(ASAN_SEED_COUNT) --jobs $(JOBS)

tsan-programs: packages
	$(call configure,build-tsan,thread)
	$(call build,build-tsan,$(TSAN_SUITES:=_test))

# Debian's gRPC is not instrumented, so ThreadSanitizer cannot see its synchronization.
test-tsan: export TSAN_OPTIONS = ignore_noninstrumented_modules=1 halt_on_error=1 \
	suppressions='$(CURDIR)/.ci/tsan-suppressions.txt'
test-tsan: tsan-programs
	$(call run_suites,build-tsan,$(TEST_JOBS),$(TSAN_SUITES))

install: build/build.ninja
	$(call build,build,tideline tideline_client)
	cmake --install build --prefix $(PREFIX)

# Writes build/tideline_VERSION_ARCHITECTURE.deb.
package: build/build.ninja
	$(call build,build,tideline tideline_client)
	cd build && cpack

clean:
	rm -rf build build-profile build-lint build-asan build-tsan
