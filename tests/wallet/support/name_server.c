// Replaces getaddrinfo. The addresses of a host are the lines of the file with its name in the directory
// MESHPAY_TEST_HOSTS. A lookup takes 4 s while the file "slow" exists there. While "silent" exists, it
// creates "blocked-HOST" and does not return. An answer creates "answered-PID-HOST".

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static const char *format_path(char path[512], const char *prefix, const char *name) {
    snprintf(path, 512, "%s/%s%s", getenv("MESHPAY_TEST_HOSTS"), prefix, name);
    return path;
}

int getaddrinfo(const char *host, const char *service, const struct addrinfo *hints, struct addrinfo **result) {
    __typeof__(getaddrinfo) *parse_address = dlsym(RTLD_NEXT, "getaddrinfo");
    struct addrinfo numeric_hints = *hints;
    numeric_hints.ai_flags |= AI_NUMERICHOST;
    char path[512], address[64];
    while (access(format_path(path, "", "silent"), F_OK) == 0) {
        close(creat(format_path(path, "blocked-", host), 0600));
        usleep(100000);
    }
    if (access(format_path(path, "", "slow"), F_OK) == 0) sleep(4);
    FILE *file = fopen(format_path(path, "", host), "r");
    if (!file) return EAI_NONAME;
    while (fscanf(file, "%63s", address) == 1) {
        if (parse_address(address, service, &numeric_hints, result) != 0) abort();
        result = &(*result)->ai_next;
    }
    fclose(file);
    char prefix[32];
    snprintf(prefix, sizeof prefix, "answered-%d-", getpid());
    close(creat(format_path(path, prefix, host), 0600));
    return 0;
}
