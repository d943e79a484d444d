#include "tests/environment/inode.h"

#include <cstring>

#include "base/check.h"

namespace walwitness::simulation {
namespace {

constexpr std::array<char, kPageBytes> kZeroPage{};

}  // namespace

const Inode::Page& Inode::Content::get_page(uint64_t index) const {
  const auto found = pages.find(index);
  return found == pages.end() ? kZeroPage : *found->second;
}

void Inode::Content::set_page(uint64_t index, PagePointer page) {
  if (page) {
    pages[index] = std::move(page);
  } else {
    pages.erase(index);
  }
}

Inode::Inode(uint64_t size, ContentGenerator generator) : generator_(std::move(generator)) {
  cached_.size = durable_.size = size;
}

size_t Inode::read(uint64_t offset, std::span<char> target) const {
  const size_t size = std::min(target.size(), cached_.size - std::min(offset, cached_.size));
  if (generator_) {
    generator_(offset, target.first(size));
    return size;
  }
  for (size_t copied_bytes = 0; copied_bytes < size;) {
    const uint64_t position = offset + copied_bytes;
    const size_t part_bytes = std::min(size - copied_bytes, kPageBytes - position % kPageBytes);
    std::memcpy(target.data() + copied_bytes,
                cached_.get_page(position / kPageBytes).data() + position % kPageBytes, part_bytes);
    copied_bytes += part_bytes;
  }
  return size;
}

void Inode::write(uint64_t offset, std::string_view data) {
  CHECK(!generator_, "cannot write a generated file at offset={}", offset);
  while (!data.empty()) {
    const uint64_t index = offset / kPageBytes;
    const size_t part_bytes = std::min(data.size(), kPageBytes - offset % kPageBytes);
    PagePointer version;
    if (data.substr(0, part_bytes) != std::string_view(kZeroPage.data(), kPageBytes)) {
      auto page = std::make_shared<Page>(cached_.get_page(index));
      std::memcpy(page->data() + offset % kPageBytes, data.data(), part_bytes);
      version = std::move(page);
    }
    cached_.set_page(index, version);
    dirty_pages_[index].push_back(std::move(version));
    offset += part_bytes;
    data.remove_prefix(part_bytes);
    extend(offset);
  }
}

void Inode::sync() {
  sync_range(0, cached_.size);
}

void Inode::sync_range(uint64_t offset, uint64_t size) {
  auto page = dirty_pages_.lower_bound(offset / kPageBytes);
  while (page != dirty_pages_.end() && page->first * kPageBytes < offset + size) {
    durable_.set_page(page->first, page->second.back());
    page = dirty_pages_.erase(page);
  }
  durable_.size = std::max(durable_.size, offset + size);
}

bool Inode::sync_partially(Random& random, double probability) {
  bool has_kept_sector = false;
  bool has_dropped_sector = false;
  if (cached_.size != durable_.size && random.draw_bool(probability)) durable_.size = cached_.size;
  for (const auto& [index, versions] : dirty_pages_) {
    auto page = std::make_shared<Page>(durable_.get_page(index));
    for (uint64_t offset = 0; offset < kPageBytes; offset += kSectorBytes) {
      const uint64_t position = index * kPageBytes + offset;
      if (position >= durable_.size) break;
      const size_t size = std::min(kSectorBytes, durable_.size - position);
      for (const PagePointer& version : versions) {
        if (!random.draw_bool(probability)) continue;
        std::memcpy(page->data() + offset, (version ? *version : kZeroPage).data() + offset, size);
      }
    }
    has_kept_sector |= *page != durable_.get_page(index);
    has_dropped_sector |= *page != cached_.get_page(index);
    durable_.set_page(index, *page == kZeroPage ? nullptr : std::move(page));
  }
  dirty_pages_.clear();
  return has_kept_sector && has_dropped_sector;
}

void Inode::drop_cache() {
  dirty_pages_.clear();
  cached_ = durable_;
}

void Inode::flip_bit(uint64_t offset, unsigned bit_index) {
  for (Content* content : {&cached_, &durable_}) {
    if (offset >= content->size) continue;
    auto page = std::make_shared<Page>(content->get_page(offset / kPageBytes));
    (*page)[offset % kPageBytes] ^= static_cast<char>(1U << bit_index);
    content->set_page(offset / kPageBytes, std::move(page));
  }
}

std::vector<uint64_t> Inode::list_written_pages() const {
  std::vector<uint64_t> offsets;
  offsets.reserve(cached_.pages.size());
  for (const auto& [index, page] : cached_.pages) offsets.push_back(index * kPageBytes);
  return offsets;
}

}  // namespace walwitness::simulation
