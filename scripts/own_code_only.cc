// A plugin for clang-tidy, whose checks then walk only what this project declares. Without it they
// spend most of their time in the system's headers, where no finding is reported.
#include <clang/AST/ASTConsumer.h>
#include <clang/AST/ASTContext.h>
#include <clang/Frontend/FrontendPluginRegistry.h>

#include <set>
#include <vector>

namespace {

using Classes = std::vector<clang::CXXRecordDecl*>;

// Those that stand directly in a namespace, without templates.
void gather_classes(clang::Decl* declaration, Classes& classes) {
  if (auto* found = llvm::dyn_cast<clang::CXXRecordDecl>(declaration)) {
    if (found->getLexicalDeclContext()->isFileContext()) classes.push_back(found);
  } else if (llvm::isa<clang::NamespaceDecl, clang::LinkageSpecDecl>(declaration)) {
    for (auto* inner : llvm::cast<clang::DeclContext>(declaration)->decls()) {
      gather_classes(inner, classes);
    }
  }
}

class Narrower : public clang::ASTConsumer {
  void HandleTranslationUnit(clang::ASTContext& context) override {
    std::vector<clang::Decl*> scope;
    Classes own, foreign;
    for (auto* declaration : context.getTranslationUnitDecl()->decls()) {
      const bool is_own = !context.getSourceManager().isInSystemHeader(declaration->getLocation());
      if (is_own) scope.push_back(declaration);
      gather_classes(declaration, is_own ? own : foreign);
    }
    // bugprone-forward-declaration-namespace compares classes of the same name.
    std::set<clang::DeclarationName> names;
    for (const auto* each : own) names.insert(each->getDeclName());
    for (auto* each : foreign) {
      if (names.count(each->getDeclName())) scope.push_back(each);
    }
    context.setTraversalScope(scope);
  }
};

class Plugin : public clang::PluginASTAction {
  std::unique_ptr<clang::ASTConsumer> CreateASTConsumer(clang::CompilerInstance&,
                                                        llvm::StringRef) override {
    return std::make_unique<Narrower>();
  }
  bool ParseArgs(const clang::CompilerInstance&, const std::vector<std::string>&) override {
    return true;
  }
  ActionType getActionType() override { return AddBeforeMainAction; }
};

const clang::FrontendPluginRegistry::Add<Plugin> registration("own-code-only", "");

}  // namespace
