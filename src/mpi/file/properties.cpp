// A file's view, pointers, hints and other properties.
#include <cstdio>

#include "mpi/binding/api.hpp"
#include "mpi/core/strings.hpp"
#include "mpi/file/file.hpp"
#include "mpi/file/first_error.hpp"

namespace tidelock::api {

using namespace mpi;
using namespace mpi::file;  // NOLINT(google-build-using-namespace)

namespace {

MPI_Offset destination(File& file, MPI_Offset current, MPI_Offset offset, int whence) {
  file.require_seekable();
  MPI_Offset from = 0;
  if (whence == MPI_SEEK_CUR) {
    from = current;
  } else if (whence == MPI_SEEK_END) {
    from = file.view->first_etype_from(file.size());
  } else if (whence != MPI_SEEK_SET) {
    throw Error(MPI_ERR_ARG, "{} is not MPI_SEEK_SET, _CUR or _END", whence);
  }
  if (offset < -from || offset > Walk::kBeyond - from) {
    throw Error(MPI_ERR_ARG, "offset {} from {} lies outside any file", offset, from);
  }
  return from + offset;
}

}  // namespace

void File_set_view(MPI_File fh, MPI_Offset disp, MPI_Datatype etype, MPI_Datatype filetype,
                   const char* datarep, MPI_Info info) {
  File& file = files.get(fh);
  if (disp == MPI_DISPLACEMENT_CURRENT && (file.mode & MPI_MODE_SEQUENTIAL) != 0) {
    collective::barrier(*file.comm);
    disp = file.view->offset_of(file.shared_pointer.get());
  }
  const std::int64_t slot = file.shared_pointer.next_slot();
  try {
    for (MPI_Datatype type : {etype, filetype}) {
      check_order(datatype_of(type), (file.mode & MPI_MODE_RDONLY) != 0);
    }
    info_of(info);
    file.view = std::make_shared<View>(disp, datatype_of(etype), datatype_of(filetype), datarep);
  } catch (const std::exception& error) {
    // A program that does not look at the error goes on to write in the wrong places.
    if (!std::exchange(file.view_refused, true)) {
      std::fprintf(stderr, "tidelock: %s keeps its view: %s\n", file.name.c_str(), error.what());
    }
    throw;
  }
  file.hints.adopt(info_of(info));
  file.shared_pointer.move_to(slot);
  file.pointer.set(0);
}

void File_get_view(MPI_File fh, MPI_Offset* disp, MPI_Datatype* etype, MPI_Datatype* filetype,
                   char* datarep) {
  const View& view = *files.get(fh).view;
  *disp = view.displacement;
  *etype = new_handle(*view.etype);
  *filetype = new_handle(*view.filetype);
  copy_string(view.representation, datarep, MPI_MAX_DATAREP_STRING);
}

void File_get_type_extent(MPI_File fh, MPI_Datatype datatype, MPI_Count* extent) {
  *extent = Tile::of(any_datatype_of(datatype), files.get(fh).view->external32()).extent;
}

void File_get_byte_offset(MPI_File fh, MPI_Offset offset, MPI_Offset* disp) {
  *disp = files.get(fh).view->offset_of(offset);
}

void File_seek(MPI_File fh, MPI_Offset offset, int whence) {
  File& file = begin_call(fh);
  file.pointer.set(destination(file, file.pointer.get(), offset, whence));
}

void File_get_position(MPI_File fh, MPI_Offset* offset) {
  files.get(fh).require_seekable();
  *offset = files.get(fh).pointer.get();
}

void File_seek_shared(MPI_File fh, MPI_Offset offset, int whence) {
  File& file = begin_call(fh);
  require_same(*file.comm, offset, "offsets");
  together(*file.comm, [&] {
    if (whence == MPI_SEEK_END) file.await_earlier_holders();  // any rank may hold the lock for all
  });
  together(*file.comm, [&] {
    if (file.comm->rank() != 0) return;
    const MPI_Offset current = file.shared_pointer.get();
    file.shared_pointer.advance(destination(file, current, offset, whence) - current);
  });
}

void File_get_position_shared(MPI_File fh, MPI_Offset* offset) {
  *offset = begin_call(fh).shared_pointer.get();
}

void File_set_atomicity(MPI_File fh, int flag) {
  File& file = files.get(fh);
  require_same(*file.comm, flag != 0 ? 1 : 0, "flags");
  if (flag != 0 && file.locks_are_local) file.refuse_for_local_locks("atomic mode");
  file.atomic = flag != 0;
}

void File_get_atomicity(MPI_File fh, int* flag) { *flag = files.get(fh).atomic ? 1 : 0; }

void File_get_amode(MPI_File fh, int* amode) { *amode = files.get(fh).mode; }

void File_get_group(MPI_File fh, MPI_Group* group) {
  *group = new_handle(files.get(fh).comm->group);
}

void File_set_info(MPI_File fh, MPI_Info info) { files.get(fh).hints.adopt(info_of(info)); }

void File_get_info(MPI_File fh, MPI_Info* info_used) {
  const File& file = files.get(fh);
  Info info;
  info.set("collective_buffering", file.hints.merges ? "true" : "false");
  info.set("cb_buffer_size", std::to_string(file.hints.chunk_bytes));
  info.set("cb_nodes", std::to_string(std::min(file.hints.most_mergers, std::ssize(file.mergers))));
  if (file.name.size() < MPI_MAX_INFO_VAL) info.set("filename", file.name);
  *info_used = new_handle(std::move(info));
}

}  // namespace tidelock::api
