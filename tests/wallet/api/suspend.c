// Preloaded into a node, this library makes a pause look like a suspend: it holds CLOCK_MONOTONIC
// back by as many seconds as the file $SUSPEND_FILE has bytes. It also adds $WALL_OFFSET_S to
// CLOCK_REALTIME, and as many days as $CLOCK_STEP_FILE has bytes. Each variable is optional.

#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock_id, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock_id, time);
    struct stat status;
    const char *path = getenv("SUSPEND_FILE"), *offset_s = getenv("WALL_OFFSET_S");
    if (clock_id == CLOCK_REALTIME && offset_s) {
        time->tv_sec += atol(offset_s);
    }
    const char *step_path = getenv("CLOCK_STEP_FILE");
    if (clock_id == CLOCK_REALTIME && step_path && stat(step_path, &status) == 0) {
        time->tv_sec += status.st_size * 86400;
    }
    if (clock_id == CLOCK_MONOTONIC && path && stat(path, &status) == 0) {
        time->tv_sec -= status.st_size;
    }
    return result;
}
