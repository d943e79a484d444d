#include "tests/environment/disk.h"

#include <utility>

#include "base/check.h"

namespace walwitness::simulation {
namespace {

uint64_t round_up_to_page(uint64_t size) {
  return (size + kPageBytes - 1) / kPageBytes * kPageBytes;
}

std::string concatenate_parts(const std::vector<Bytes>& parts) {
  std::string data;
  for (const Bytes& part : parts) data += part.view();
  return data;
}

}  // namespace

std::string get_parent_path(const std::string& path) {
  return path.substr(0, std::max<size_t>(path.rfind('/'), 1));
}

uint64_t Disk::get_used_bytes() const {
  uint64_t used_bytes = 0;
  for (const auto& [path, inode] : names_) used_bytes += round_up_to_page(inode->get_size());
  return used_bytes;
}

std::vector<std::string> Disk::list_files() const {
  std::vector<std::string> paths;
  paths.reserve(names_.size());
  for (const auto& [path, inode] : names_) paths.push_back(path);
  return paths;
}

std::string Disk::read_file(const std::string& path) const {
  std::string content(get_inode(path).get_size(), '\0');
  get_inode(path).read(0, content);
  return content;
}

void Disk::flip_bit(const std::string& path, uint64_t offset, unsigned bit_index) {
  get_inode(path).flip_bit(offset, bit_index);
}

void Disk::overwrite_file(const std::string& path, uint64_t offset, std::string_view data) {
  get_inode(path).write(offset, data);
  get_inode(path).sync_range(offset, data.size());
}

void Disk::put_file(const std::string& path, Inode inode) {
  inode.sync();
  durable_names_[path] = names_[path] = std::make_shared<Inode>(std::move(inode));
}

void Disk::delete_file(const std::string& path) {
  change_name(path, "");
  sync_directory(get_parent_path(path));
}

DiskImage Disk::copy_image() const {
  DiskImage image{.directories = directories_};
  for (const auto& [path, inode] : names_) (image.files[path] = *inode).sync();
  return image;
}

DiskImage Disk::copy_durable_image() const {
  DiskImage image{.directories = directories_};
  for (const auto& [path, inode] : durable_names_) (image.files[path] = *inode).drop_cache();
  return image;
}

void Disk::restore_image(const DiskImage& image) {
  names_.clear();
  for (const auto& [path, inode] : image.files) names_[path] = std::make_shared<Inode>(inode);
  durable_names_ = names_;
  unsynced_name_changes_.clear();
  directories_ = image.directories;
  directories_.insert("/");
}

void Disk::set_mutation_trigger(uint64_t skipped_count, Task task) {
  trigger_countdown_ = skipped_count;
  trigger_ = std::move(task);
}

void Disk::count_mutation() {
  if (trigger_ && trigger_countdown_-- == 0) std::exchange(trigger_, nullptr)();
}

double Disk::draw_survival_probability(PowerLossMode mode) {
  if (mode == PowerLossMode::kRandom) {
    mode = random_.draw_element({PowerLossMode::kDropAll, PowerLossMode::kKeepAll,
                                 PowerLossMode::kTear, PowerLossMode::kTear});
  }
  if (mode == PowerLossMode::kTear) return random_.draw_element({0.2, 0.5, 0.8, 0.95});
  return mode == PowerLossMode::kKeepAll ? 1 : 0;
}

void Disk::sync_partially(Inode& inode, PowerLossMode mode) {
  if (inode.sync_partially(random_, draw_survival_probability(mode))) ++counters.torn_write_count;
}

void Disk::lose_power(PowerLossMode mode) {
  for (const auto& [write_id, write] : std::exchange(pending_writes_, {})) {
    if (mode == PowerLossMode::kRandom && random_.draw_bool(0.2)) continue;
    write.inode->write(write.offset, concatenate_parts(write.parts));
  }
  // A change never survives without the earlier changes of the same names.
  std::set<std::string> reverted_paths;
  const double probability = draw_survival_probability(mode);
  for (const NameChange& change : std::exchange(unsynced_name_changes_, {})) {
    if (reverted_paths.contains(change.from_path) || reverted_paths.contains(change.to_path) ||
        !random_.draw_bool(probability)) {
      reverted_paths.insert({change.from_path, change.to_path});
      reverted_paths.erase("");
    } else {
      change.apply_to(durable_names_);
    }
  }
  names_ = durable_names_;
  for (const auto& [path, inode] : names_) {
    sync_partially(*inode, mode);
    inode->drop_cache();
  }
}

void Disk::release_process(const Process& process) {
  std::erase_if(lock_holders_, [&](const auto& entry) { return entry.second == &process; });
  for (auto entry = pending_writes_.begin(); entry != pending_writes_.end();) {
    const auto current = entry++;
    if (current->second.process != &process) continue;
    if (random_.draw_bool(0.75)) {
      // The kill can arrive between the data transfer and the cache flush of O_DSYNC.
      current->second.is_direct &= random_.draw_bool();
      std::ignore = finish_write(current->first);
    } else {
      pending_writes_.erase(current);
    }
  }
}

Result<size_t> Disk::read(const Inode& inode, uint64_t offset, std::span<char> target) {
  RETURN_IF_ERROR(inject_error(options.read_error_probability));
  if (const auto page = inode.unreadable_pages.lower_bound(offset / kPageBytes * kPageBytes);
      page != inode.unreadable_pages.end() && *page < offset + target.size()) {
    return make_error(ErrorCode::kIoError, "the page at offset={} is unreadable", *page);
  }
  const size_t byte_count = inode.read(offset, target);
  ++counters.read_count;
  counters.read_bytes += byte_count;
  return byte_count;
}

Status Disk::write(Inode& inode, uint64_t offset, std::string_view data, bool is_direct) {
  if (inode.is_unwritable) return make_error(ErrorCode::kIoError, "the file is unwritable");
  RETURN_IF_ERROR(reserve_space(inode, offset + data.size()));
  Status status = inject_error(options.write_error_probability);
  inode.write(offset, data);
  if (!status) {
    sync_partially(inode, PowerLossMode::kRandom);
    if (is_direct) inode.drop_cache();
    return status;
  }
  if (is_direct) inode.sync_range(offset, data.size());
  inode.unreadable_pages.erase(inode.unreadable_pages.lower_bound(offset),
                               inode.unreadable_pages.lower_bound(offset + data.size()));
  ++counters.write_count;
  counters.written_bytes += data.size();
  return {};
}

Duration Disk::schedule_transfer(TimePoint now, uint64_t size, bool is_write) {
  if (!options.serial_device) return draw_latency();
  const SerialDevice& device = *options.serial_device;
  const Duration transfer_time =
      Duration(std::chrono::seconds(size)) /
      (is_write ? device.write_bytes_per_second : device.read_bytes_per_second);
  device_idle_time_ = std::max(device_idle_time_, now) + transfer_time +
                      (is_write ? device.write_overhead : device.read_overhead);
  return device_idle_time_ - now + draw_latency();
}

uint64_t Disk::start_write(PendingWrite write) {
  pending_writes_.emplace(next_write_id_, std::move(write));
  return next_write_id_++;
}

Status Disk::finish_write(uint64_t write_id) {
  const auto entry = pending_writes_.extract(write_id);
  if (!entry) return make_error(ErrorCode::kIoError, "write_id={} was interrupted", write_id);
  const PendingWrite& pending = entry.mapped();
  return write(*pending.inode, pending.offset, concatenate_parts(pending.parts), pending.is_direct);
}

Status Disk::sync(Inode& inode) {
  Status status = inject_error(options.write_error_probability);
  if (status) {
    inode.sync();
    ++counters.sync_count;
  } else {
    sync_partially(inode, PowerLossMode::kRandom);
  }
  return status;
}

Status Disk::allocate(Inode& inode, uint64_t size) {
  RETURN_IF_ERROR(inject_error(options.write_error_probability));
  RETURN_IF_ERROR(reserve_space(inode, size));
  inode.extend(size);
  return {};
}

bool Disk::try_lock(const Inode& inode, const Process& process) {
  return lock_holders_.emplace(&inode, &process).second;
}

std::shared_ptr<Inode> Disk::find_inode(const std::string& path) const {
  const auto found = names_.find(path);
  return found == names_.end() ? nullptr : found->second;
}

void Disk::change_name(const std::string& from_path, const std::string& to_path) {
  const NameChange& change = unsynced_name_changes_.emplace_back(NameChange{
      from_path, to_path, from_path.empty() ? std::make_shared<Inode>() : find_inode(from_path)});
  change.apply_to(names_);
}

void Disk::sync_directory(const std::string& path) {
  std::erase_if(unsynced_name_changes_, [&](const NameChange& change) {
    const std::string& changed_path = change.to_path.empty() ? change.from_path : change.to_path;
    if (get_parent_path(changed_path) != path) return false;
    change.apply_to(durable_names_);
    return true;
  });
  ++counters.sync_count;
}

void Disk::NameChange::apply_to(Names& names) const {
  names.erase(from_path);
  if (!to_path.empty()) names[to_path] = inode;
}

Inode& Disk::get_inode(const std::string& path) const {
  CHECK(names_.contains(path), "path={} does not exist", path);
  return *names_.at(path);
}

Status Disk::inject_error(double probability) {
  if (!random_.draw_bool(probability)) return {};
  ++counters.injected_error_count;
  return make_error(ErrorCode::kIoError, "injected I/O error");
}

Status Disk::reserve_space(const Inode& inode, uint64_t size) {
  if (size <= round_up_to_page(inode.get_size())) return {};
  const uint64_t used_bytes =
      get_used_bytes() + round_up_to_page(size) - round_up_to_page(inode.get_size());
  if (used_bytes > options.capacity_bytes) {
    ++counters.no_space_count;
    return make_error(ErrorCode::kNoSpace, "used_bytes={} would exceed capacity_bytes={}",
                      used_bytes, options.capacity_bytes);
  }
  counters.peak_used_bytes = std::max(counters.peak_used_bytes, used_bytes);
  return {};
}

}  // namespace walwitness::simulation
