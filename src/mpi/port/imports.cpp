#include "mpi/port/imports.hpp"

#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

namespace tidelock::mpi::port {
namespace {

// One loaded file: the program, or a library.
class Image {
 public:
  explicit Image(const dl_phdr_info& info)
      : base_(info.dlpi_addr), segments_(info.dlpi_phdr, info.dlpi_phnum) {}

  bool is_this_library() const {
    return segment_at(PT_LOAD, reinterpret_cast<Elf64_Addr>(&redirect_imports)) != nullptr;
  }

  void redirect(std::span<const Redirection> redirections) const {
    const auto* symbols = table<Elf64_Sym>(DT_SYMTAB);
    const auto* names = table<char>(DT_STRTAB);
    for (const auto& [start, bytes] : {std::pair{DT_JMPREL, DT_PLTRELSZ}, {DT_RELA, DT_RELASZ}}) {
      for (const auto& use : std::span(table<Elf64_Rela>(start), tag(bytes) / sizeof(Elf64_Rela))) {
        const Elf64_Sym& symbol = symbols[ELF64_R_SYM(use.r_info)];
        if (symbol.st_shndx != SHN_UNDEF || symbol.st_name == 0) continue;
        const std::string_view name = names + symbol.st_name;
        const auto found = std::ranges::find(redirections, name, &Redirection::name);
        if (found != redirections.end()) store(base_ + use.r_offset, found->replacement);
      }
    }
  }

 private:
  const Elf64_Phdr* segment_at(Elf64_Word type, Elf64_Addr address) const {
    const auto found = std::ranges::find_if(segments_, [&](const Elf64_Phdr& segment) {
      return segment.p_type == type && address - base_ - segment.p_vaddr < segment.p_memsz;
    });
    return found != segments_.end() ? &*found : nullptr;
  }

  // Zero if the image lacks it.
  Elf64_Xword tag(Elf64_Sxword wanted) const {
    const auto dynamic = std::ranges::find(segments_, Elf64_Word{PT_DYNAMIC}, &Elf64_Phdr::p_type);
    if (dynamic == segments_.end()) return 0;
    const auto* entry = reinterpret_cast<const Elf64_Dyn*>(base_ + dynamic->p_vaddr);
    while (entry->d_tag != DT_NULL && entry->d_tag != wanted) ++entry;
    return entry->d_tag == wanted ? entry->d_un.d_val : 0;
  }

  // The loader has added the base only where it could write.
  template <class Entry>
  const Entry* table(Elf64_Sxword wanted) const {
    const Elf64_Addr address = tag(wanted);
    const bool is_whole = segment_at(PT_LOAD, address) != nullptr;
    return reinterpret_cast<const Entry*>(is_whole ? address : base_ + address);
  }

  // The loader seals the whole pages of one segment, once it has filled them in.
  [[gnu::no_sanitize_address]] void store(Elf64_Addr address, void* function) const {
    const Elf64_Phdr* home = segment_at(PT_LOAD, address);
    if (home == nullptr || (home->p_flags & PF_W) == 0) return;
    const Elf64_Addr page_bytes = getpagesize();
    const Elf64_Addr page = address - address % page_bytes;
    const bool is_sealed = segment_at(PT_GNU_RELRO, page + page_bytes - 1) != nullptr;
    const auto protect = [&](int access) {
      return !is_sealed || mprotect(reinterpret_cast<void*>(page), page_bytes, access) == 0;
    };
    if (!protect(PROT_READ | PROT_WRITE)) return;
    *reinterpret_cast<void* volatile*>(address) = function;
    protect(PROT_READ);
  }

  Elf64_Addr base_;
  std::span<const Elf64_Phdr> segments_;
};

}  // namespace

void redirect_imports(std::span<const Redirection> redirections) {
  const auto visit = [](dl_phdr_info* info, std::size_t /*size*/, void* wanted) {
    const Image image(*info);
    if (!image.is_this_library()) image.redirect(*static_cast<decltype(redirections)*>(wanted));
    return 0;
  };
  dl_iterate_phdr(visit, &redirections);
}

}  // namespace tidelock::mpi::port
