// Fuzzes the reader of checkpoint folders. A catalog starts out sound, is damaged, and mostly gets
// a right checksum again, since nothing else gets past the first check.
#include "fuzz/input.hpp"
#include "protocol/disk/checksum.hpp"
#include "protocol/disk/contents.hpp"
#include "protocol/disk/repack.hpp"
#include "unit/model_files.hpp"

namespace tidelock::fuzz {
namespace {

using namespace protocol::disk;  // NOLINT(google-build-using-namespace)

Catalog write_sound_packs(Input& input, Files& files) {
  Catalog catalog{input.below(4)};
  for (std::uint32_t number = input.below(3); number > 0; --number) {
    PackWriter pack(files, {{1, 0}, 1, number});
    for (std::uint32_t segments = 1 + input.below(3); segments > 0; --segments) {
      const std::size_t zeros = input.below(3);
      const std::vector<std::byte> rest(input.below(40), input.below<std::byte>(256));
      for (std::size_t i = 0; i < zeros; ++i) pack.add_extent({});
      if (!rest.empty()) pack.add_extent(rest);
      pack.end_segment(zeros * kExtentBytes + rest.size());
    }
    catalog.add(Name::of(std::to_string(input.below(3))), {{1, number}, number, 0, pack.finish()},
                2);
  }
  return catalog;
}

void write_catalog(Input& input, Files& files, const char* name, const Catalog& catalog) {
  std::vector<std::byte> bytes = encode(catalog);
  input.damage(bytes);
  if (bytes.size() >= 8 && !input.rarely()) {
    const std::uint64_t sum = checksum(Bytes(bytes).first(bytes.size() - 8));
    std::ranges::copy(wire::bytes_of(sum), bytes.end() - 8);
  }
  files.create(name)->append(bytes);
}

void read_everything(Files& files) try {
  std::optional<Catalog> catalog = read_contents(files).catalog;
  if (!catalog) return;
  if (decode(encode(*catalog), "") != *catalog) std::abort();
  for (const auto& [name, saves] : catalog->entries) {
    for (const Entry& entry : saves) verify(files, entry);
  }
  std::set<PackId> unreadable;
  repack(files, *catalog, {{2, 0}, PackId::kRepacked, 1}, unreadable);
} catch (const FileError& error) {
  if (error.code() != FileError::kLaterVersion) throw;
}

}  // namespace
}  // namespace tidelock::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tidelock::fuzz;
  Input input(data, size);
  ModelFiles files;
  const Catalog catalog = write_sound_packs(input, files);
  for (const auto& [name, node] : files.nodes) input.damage(node->bytes);
  for (const char* name : kCatalogNames) {
    if (!input.rarely()) write_catalog(input, files, name, catalog);
  }
  files.nodes["pack-" + input.ConsumeRandomLengthString(30)] = std::make_shared<ModelFiles::Node>();
  read_everything(files);
  return 0;
}
