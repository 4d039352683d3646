// A checkpoint folder in memory, which knows what a power cut could leave of it.
#pragma once

#include <algorithm>
#include <cerrno>
#include <functional>
#include <map>
#include <random>

#include "protocol/disk/files.hpp"

namespace tidelock::protocol::disk {

class ModelFiles final : public Files {
 public:
  struct Node {
    std::vector<std::byte> bytes;
    bool is_folder = false;
    bool synced = false;
  };

  // Any of the unsynced changes to names may have happened, and unsynced files hold anything.
  ModelFiles after_power_cut(std::mt19937_64& random) const {
    ModelFiles left;
    left.nodes = synced_;
    for (const Nodes& change : unsynced_) {
      if (random() % 2 == 0) apply(change, left.nodes);
    }
    std::erase_if(left.nodes, [&](const auto& each) { return !left.has_parent(each.first); });
    for (auto& [name, node] : left.nodes) {
      node = std::make_shared<Node>(*node);
      if (!std::exchange(node->synced, true))
        node->bytes.resize(random() % (node->bytes.size() + 1));
    }
    left.synced_ = left.nodes;
    return left;
  }

  std::size_t bytes_used() const {
    std::size_t used = 0;
    for (const auto& [name, node] : nodes) used += node->bytes.size();
    return used;
  }

  std::unique_ptr<Output> create(const std::string& name) override {
    return std::make_unique<Handle>(*this, name, add(name, {}));
  }
  void make_folder(const std::string& name) override { add(name, {.is_folder = true}); }
  std::unique_ptr<Input> open(const std::string& name) override {
    begin(name);
    return std::make_unique<Handle>(*this, name, find(name));
  }
  std::vector<std::string> list() override {
    begin("");
    std::vector<std::string> names;
    for (const auto& [name, node] : nodes) {
      if (name.find('/') == std::string::npos) names.push_back(name);
    }
    return names;
  }
  void rename(const std::string& from, const std::string& to) override {
    begin(to);
    change({{from, nullptr}, {to, find(from)}});
  }
  void remove(const std::string& name) override {
    begin(name);
    const auto is_within = [&](const auto& each) { return each.first.starts_with(name + "/"); };
    if (std::ranges::any_of(nodes, is_within)) throw FileError(name, ENOTEMPTY);
    if (nodes.contains(name)) change({{name, nullptr}});
  }
  void sync_names() override {
    begin("");
    ++syncs;
    synced_ = nodes;
    unsynced_.clear();
  }
  std::string path_of(const std::string& name) const override { return name; }
  std::uint64_t random_number() override { return ++drawn; }
  std::int64_t seconds_since_1970() const override { return 1'800'000'000; }

  using Nodes = std::map<std::string, std::shared_ptr<Node>>;
  Nodes nodes;
  // Before each operation, with its file's name. It may throw, or use the folder itself.
  std::function<void(const std::string&)> on_operation;
  std::size_t capacity = SIZE_MAX;
  int syncs = 0;
  std::uint64_t drawn = 0;

 private:
  struct Handle final : Output, Input {
    Handle(ModelFiles& its_files, std::string its_name, std::shared_ptr<Node> its_node)
        : files(its_files), name(std::move(its_name)), node(std::move(its_node)) {}

    void append(Bytes bytes) override {
      files.begin(name);
      if (files.bytes_used() + bytes.size() > files.capacity) throw FileError(name, ENOSPC);
      node->bytes.insert(node->bytes.end(), bytes.begin(), bytes.end());
    }
    void sync() override {
      files.begin(name);
      ++files.syncs;
      node->synced = true;
    }
    std::uint64_t size() override { return node->bytes.size(); }
    void read(std::uint64_t offset, MutableBytes bytes) override {
      files.begin(name);
      if (offset + bytes.size() > size()) throw FileError(name, FileError::kDamaged);
      std::ranges::copy(Bytes(node->bytes).subspan(offset, bytes.size()), bytes.begin());
    }

    ModelFiles& files;
    std::string name;
    std::shared_ptr<Node> node;
  };

  static void apply(const Nodes& change, Nodes& to) {
    for (const auto& [name, node] : change) {
      to.erase(name);
      if (node) to[name] = node;
    }
  }
  void change(Nodes what) { apply(unsynced_.emplace_back(std::move(what)), nodes); }

  void begin(const std::string& name) {
    if (const auto hook = std::exchange(on_operation, nullptr)) {
      const std::shared_ptr<void> restore(nullptr, [&](void*) { on_operation = hook; });
      hook(name);
    }
  }
  bool has_parent(const std::string& name) const {
    const std::size_t slash = name.find('/');
    return slash == std::string::npos || nodes.contains(name.substr(0, slash));
  }
  std::shared_ptr<Node> find(const std::string& name) const {
    if (!nodes.contains(name)) throw FileError(name, ENOENT);
    return nodes.at(name);
  }
  std::shared_ptr<Node> add(const std::string& name, Node node) {
    begin(name);
    if (nodes.contains(name) || !has_parent(name)) {
      throw FileError(name, has_parent(name) ? EEXIST : ENOENT);
    }
    change({{name, std::make_shared<Node>(std::move(node))}});
    return nodes.at(name);
  }

  Nodes synced_;
  std::vector<Nodes> unsynced_;
};

}  // namespace tidelock::protocol::disk
