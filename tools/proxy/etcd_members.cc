#include "tools/proxy/etcd_members.h"

#include <fmt/core.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <string>

namespace walwitness::proxy {
namespace {

std::string format_proc_address(const sockaddr_in& address) {
  return fmt::format("{:08X}:{:04X}", address.sin_addr.s_addr, ntohs(address.sin_port));
}

/// Returns the target of the /proc/PID/fd link of the socket at the other end, or an empty string.
std::string find_peer_socket_name(const std::string& socket_table, const Descriptor& socket) {
  // Counted from the local address.
  constexpr int kInodeFieldIndex = 8;
  const std::string addresses = fmt::format("{} {}", format_proc_address(get_peer_address(socket)),
                                            format_proc_address(get_local_address(socket)));
  const size_t offset = socket_table.find(addresses);
  if (offset == std::string::npos) return {};
  std::istringstream fields(socket_table.substr(offset, socket_table.find('\n', offset) - offset));
  std::string field;
  for (int index = 0; index <= kInodeFieldIndex; ++index) fields >> field;
  return fmt::format("socket:[{}]", field);
}

bool has_open_socket(int pid, const std::string& socket_name) {
  namespace fs = std::filesystem;
  std::error_code error;
  for (fs::directory_iterator entry(fmt::format("/proc/{}/fd", pid), error);
       entry != fs::directory_iterator(); entry.increment(error)) {
    if (fs::read_symlink(*entry, error) == socket_name) return true;
  }
  return false;
}

/// Returns false for a process that is paused or has exited.
bool is_process_running(int pid) {
  std::ifstream file(fmt::format("/proc/{}/stat", pid));
  std::string line;
  std::getline(file, line);
  const size_t name_end = line.rfind(") ");
  return name_end != std::string::npos &&
         std::string_view("RSD").find(line[name_end + 2]) != std::string_view::npos;
}

}  // namespace

std::string read_socket_table() {
  return (std::ostringstream() << std::ifstream("/proc/net/tcp").rdbuf()).str();
}

uint16_t find_dialing_member(const LinkTable& table, const std::string& socket_table,
                             const Descriptor& socket) {
  const std::string socket_name = find_peer_socket_name(socket_table, socket);
  if (socket_name.empty()) return kNoNode;
  for (const EtcdMember& member : table.etcd_members) {
    if (has_open_socket(member.pid, socket_name)) return member.node;
  }
  return kNoNode;
}

Descriptor dial_healthy_member(const LinkTable& table) {
  for (const EtcdMember& member : table.etcd_members) {
    const bool has_quorum = std::ranges::any_of(table.etcd_members, [&](const EtcdMember& peer) {
      return peer.node != member.node && !is_link_blocked(&table, member.node, peer.node) &&
             is_process_running(peer.pid);
    });
    if (!has_quorum || !is_process_running(member.pid)) continue;
    if (Descriptor socket = dial_node(member.client_port); wait_until_connected(socket)) {
      return socket;
    }
  }
  return Descriptor();
}

}  // namespace walwitness::proxy
