// Preloaded into each lab node. Makes a connection to another node come from an address that
// identifies this node, and sends it through the proxy if the link has conditions or is blocked.
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)

#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "link_table.h"

static const struct LinkTable* link_table;
static uint16_t source_node;

__attribute__((constructor)) static void map_link_table(void) {
  const char* path = getenv("WALWITNESS_LAB_LINK_TABLE");
  const char* node = getenv("WALWITNESS_LAB_NODE_INDEX");
  if (path == NULL || node == NULL) return;
  const int descriptor = open(path, O_RDONLY | O_CLOEXEC);
  const void* mapping = mmap(NULL, sizeof(struct LinkTable), PROT_READ, MAP_SHARED, descriptor, 0);
  if (mapping == MAP_FAILED) {
    fprintf(stderr, "cannot map WALWITNESS_LAB_LINK_TABLE=%s\n", path);
    _exit(EXIT_FAILURE);
  }
  close(descriptor);
  link_table = mapping;
  source_node = strtoul(node, NULL, 10) % kNodeCapacity;
}

static uint16_t find_target_node(const struct sockaddr* address, socklen_t address_size) {
  if (link_table == NULL || address == NULL || address_size < sizeof(struct sockaddr_in) ||
      address->sa_family != AF_INET) {
    return kNoNode;
  }
  const struct sockaddr_in* target = (const struct sockaddr_in*)address;
  if (ntohl(target->sin_addr.s_addr) != kNodeAddress) return kNoNode;
  return link_table->node_by_port[ntohs(target->sin_port)];
}

static bool bind_source_address(int descriptor) {
  const int enabled = 1;
  setsockopt(descriptor, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &enabled, sizeof(enabled));
  const struct sockaddr_in source = {.sin_family = AF_INET,
                                     .sin_addr.s_addr = htonl(kSourceAddressBase + source_node)};
  // EINVAL: already bound, because the caller repeats connect() on a non-blocking socket.
  return bind(descriptor, (const struct sockaddr*)&source, sizeof(source)) == 0 || errno == EINVAL;
}

// The symbol is named through a label because glibc declares connect() with a transparent union.
int redirect_connect(int descriptor, const struct sockaddr* address,
                     socklen_t address_size) __asm__("connect");

int redirect_connect(int descriptor, const struct sockaddr* address, socklen_t address_size) {
  const uint16_t target_node = find_target_node(address, address_size);
  if (target_node == kNoNode || target_node == source_node) {
    return (int)syscall(SYS_connect, descriptor, address, address_size);
  }
  const bool is_direct = !get_link_profile(link_table, source_node, target_node).is_proxied &&
                         !is_link_blocked(link_table, source_node, target_node);
  struct sockaddr_in target = *(const struct sockaddr_in*)address;
  if (!is_direct) target.sin_addr.s_addr = htonl(kProxyAddress);
  if (!bind_source_address(descriptor)) return -1;
  const int result = (int)syscall(SYS_connect, descriptor, &target, sizeof(target));
  const int connect_errno = errno;
  // A partition that began during this call may have listed the sockets before this one existed.
  if (is_direct && is_link_blocked(link_table, source_node, target_node)) {
    shutdown(descriptor, SHUT_RDWR);
  }
  errno = connect_errno;
  return result;
}
