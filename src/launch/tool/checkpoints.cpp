#include "launch/tool/checkpoints.hpp"

#include <fmt/chrono.h>
#include <unistd.h>

#include <set>

#include "base/format.hpp"
#include "engine/disk/folder.hpp"
#include "launch/ensemble/state_folder.hpp"
#include "launch/link/json.hpp"
#include "launch/system/user_error.hpp"
#include "launch/watch/printable.hpp"
#include "protocol/disk/contents.hpp"
#include "protocol/mirror/image.hpp"

namespace tidelock::launch {
namespace {

namespace disk = protocol::disk;

Json describe(const disk::Name& name, const disk::Entry& entry, const Strings& errors) {
  std::uint64_t bytes = 0;
  for (const disk::Location& segment : entry.segments) bytes += segment.size;
  return {{"name", name.text()}, {"step", entry.step},          {"ranks", entry.segments.size()},
          {"bytes", bytes},      {"written", entry.written_at}, {"whole", errors.empty()}};
}

// A running job may move a save while it is read, or let it go. That is no damage. Its name's
// newest then stands in for it, if `is_newest`.
std::optional<disk::Entry> verify_kept(disk::Files& files, const disk::Name& name,
                                       disk::Entry entry, bool is_newest, Strings& errors) {
  while (!(errors = verify(files, entry)).empty()) {
    const std::optional<disk::Catalog> now = read_contents(files).catalog;
    if (!now) break;
    const disk::Entry* listed = now->find(name, entry.save);
    if (listed == nullptr && is_newest && now->entries.contains(name))
      listed = &now->entries.at(name).front();
    if (listed == nullptr) return std::nullopt;
    if (*listed == entry) break;
    entry = *listed;
  }
  return entry;
}

Json inspect_windows(disk::Files& files, const disk::Catalog& catalog,
                     std::set<std::string>& damage) {
  Json windows = Json::array();
  for (const auto& [name, listed] : catalog.images) {
    Json window{{"name", name}, {"is_queue", listed.id.use == wire::MirrorUse::kQueue},
                {"bytes", 0},   {"reports", 0},
                {"written", 0}, {"whole", false}};
    try {
      const std::vector<std::byte> file = protocol::mirror::Folder{files}.read(name);
      if (file.empty()) continue;
      const auto image = protocol::mirror::Image::decode(file, "");
      window.update({{"bytes", image.size},
                     {"reports", image.reports.size()},
                     {"written", image.written_at},
                     {"whole", true}});
    } catch (const disk::FileError& error) {
      if (error.code() == disk::FileError::kReplaced) continue;  // a running job has dropped it
      damage.insert(error.what());
    }
    windows.push_back(window);
  }
  return windows;
}

Json inspect(disk::Files& files) {
  const disk::Contents contents = read_contents(files);
  if (contents.is_new()) {
    throw UserError(
        formatted("{} is not a checkpoint folder: it has no catalog", files.path_of("")));
  }
  Json checkpoints = Json::array();
  std::set<std::string> damage;
  for (const auto& [name, error] : contents.errors) damage.insert(error.what());
  for (const std::string& name : files.list()) {
    if (!name.starts_with(disk::kDamagedPrefix)) continue;
    damage.insert(files.path_of(name) +
                  " is a damaged copy that a job has replaced; it may be deleted");
  }
  const disk::Catalog catalog = contents.catalog.value_or(disk::Catalog{});
  for (const auto& [name, saves] : catalog.entries) {
    for (const disk::Entry& listed : saves) {
      Strings errors;
      const auto entry = verify_kept(files, name, listed, &listed == saves.data(), errors);
      if (!entry) continue;
      checkpoints.push_back(describe(name, *entry, errors));
      damage.insert(errors.begin(), errors.end());
    }
  }
  Json found{{"checkpoints", checkpoints}};
  if (const Json windows = inspect_windows(files, catalog, damage); !windows.empty())
    found["windows"] = windows;
  found["damage"] = damage;
  return found;
}

std::string as_table(const Json& found) {
  Json checkpoints = found.at("checkpoints");
  for (const Json& window : found.value("windows", Json::array())) checkpoints.push_back(window);
  static constexpr const char* kRow = "{:<24} {:>10} {:>6} {:>14}  {:<19}  {}\n";
  std::string table = formatted(kRow, "NAME", "STEP", "RANKS", "BYTES", "WRITTEN", "STATE");
  for (const Json& each : checkpoints) {
    const auto time = each.at("written").get<std::time_t>();
    std::tm local{};
    table += formatted(kRow, printable(to_text(each.at("name"))),
                       each.contains("step") ? each["step"].dump()
                       : each.at("is_queue") ? "queue"
                                             : "window",
                       each.contains("ranks") ? each["ranks"].dump() : "", each.at("bytes").dump(),
                       localtime_r(&time, &local) != nullptr ? formatted("{:%F %T}", local) : "",
                       each.at("whole") ? "whole" : "damaged");
  }
  return table;
}

}  // namespace

bool show_checkpoints(const std::string& path, bool as_json) {
  const std::string of_members = formatted("{}/{}/{}", path, kRunFiles, kCheckpointFiles);
  engine::Folder folder(access(of_members.c_str(), F_OK) == 0 ? of_members : path);
  const Json found = inspect(folder);
  fmt::print("{}", as_json ? to_text(found, 2) + "\n" : as_table(found));
  std::fflush(stdout);
  for (const std::string text : found.at("damage")) fmt::print(stderr, "tidelock: {}\n", text);
  return found.at("damage").empty();
}

}  // namespace tidelock::launch
