#include <fcntl.h>
#include <sys/mman.h>

#include <CLI/CLI.hpp>

#include "base/logging.h"
#include "tools/proxy/acceptor.h"

namespace walwitness::proxy {
namespace {

const LinkTable* map_link_table(const std::string& path) {
  const Descriptor file(open(path.c_str(), O_RDONLY));
  if (lseek(file.get(), 0, SEEK_END) != sizeof(LinkTable)) return nullptr;
  const void* mapping = mmap(nullptr, sizeof(LinkTable), PROT_READ, MAP_SHARED, file.get(), 0);
  if (mapping == MAP_FAILED) return nullptr;
  const auto* table = static_cast<const LinkTable*>(mapping);
  return table->version == kLinkTableVersion ? table : nullptr;
}

}  // namespace
}  // namespace walwitness::proxy

int main(int argc, char** argv) {
  CLI::App app("Delays, limits and blocks the links between the nodes of a walwitness-lab cluster");
  std::string table_path;
  std::vector<int> listeners;
  size_t thread_count = 1;
  app.add_option("--link-table", table_path, "File that describes the links")->required();
  app.add_option("--listeners", listeners, "Inherited descriptors of listening sockets")
      ->required();
  app.add_option("--threads", thread_count, "Forwarding threads")->check(CLI::Range(1, 256));
  CLI11_PARSE(app, argc, argv);

  const LinkTable* table = walwitness::proxy::map_link_table(table_path);
  if (table == nullptr) {
    walwitness::log_error("--link-table={} is not a readable link table of version {}", table_path,
                          static_cast<int>(kLinkTableVersion));
    return 1;
  }
  walwitness::proxy::Acceptor(*table, thread_count).serve_listeners(listeners);
}
