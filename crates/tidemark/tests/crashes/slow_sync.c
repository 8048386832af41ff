/* Preloaded into nodes. A sync takes half a second while the folder $SLOW_DISKS has a file named by
   the process's id. Otherwise it takes no time, however busy the real disk is. */
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int fsync(int file) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%d", getenv("SLOW_DISKS"), getpid());
    if (access(path, F_OK) == 0) usleep(500000);
    return 0;
}

int fdatasync(int file) { return fsync(file); }
