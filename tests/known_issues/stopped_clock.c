// Preloaded into a server, it subtracts from each clock the nanoseconds in the file STOPPED_CLOCK_PATH: two int64, for the
// monotonic clocks and for the wall clock. Adding the length of a SIGSTOP to them imitates a virtual machine whose clocks stood still.
// logkv calls the vDSO without libc, so this redirects the process's own copy of that function. x86-64 only.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile int64_t *offsets_ns;

static int read_clock(clockid_t clock, struct timespec *time) {
    int is_wall = clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE;
    int is_monotonic = clock == CLOCK_MONOTONIC || clock == CLOCK_BOOTTIME || clock == CLOCK_MONOTONIC_RAW || clock == CLOCK_MONOTONIC_COARSE;
    int64_t offset_ns;
    do {
        offset_ns = offsets_ns[is_wall];
        if (syscall(SYS_clock_gettime, clock, time)) return -22;
    } while (offset_ns != offsets_ns[is_wall]);
    if (is_wall || is_monotonic) {
        int64_t time_ns = time->tv_sec * 1000000000L + time->tv_nsec - offset_ns;
        *time = (struct timespec){time_ns / 1000000000L, time_ns % 1000000000L};
    }
    return 0;
}

__attribute__((constructor)) static void redirect_clock(void) {
    offsets_ns = mmap(0, 16, PROT_READ, MAP_SHARED, open(getenv("STOPPED_CLOCK_PATH"), O_RDONLY | O_CLOEXEC), 0);
    void *vdso_function = dlsym(dlopen("linux-vdso.so.1", RTLD_NOW | RTLD_NOLOAD), "__vdso_clock_gettime"), *target = read_clock;
    // The symbol may be a 5-byte jump to the implementation.
    unsigned char *code = vdso_function, jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0};
    if (code && code[0] == 0xe9) code += 5 + *(int32_t *)(code + 1);
    memcpy(jump + 2, &target, 8);
    int memory = open("/proc/self/mem", O_RDWR | O_CLOEXEC);
    if (offsets_ns == MAP_FAILED || !code || pwrite(memory, jump, sizeof jump, (off_t)code) != sizeof jump) {
        perror("cannot redirect clock_gettime");
        _exit(99);
    }
    close(memory);
}
