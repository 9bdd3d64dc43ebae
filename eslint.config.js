import eslint from '@eslint/js';
import { defineConfig } from 'eslint/config';
import typescript from 'typescript-eslint';
import noImportCycle from './js/scripts/no-import-cycle.js';

export default defineConfig(
  { ignores: ['bin/', '**/dist/', '**/node_modules/'] },
  eslint.configs.recommended,
  typescript.configs.strict,
  { rules: { '@typescript-eslint/explicit-function-return-type': ['error', { allowExpressions: true }] } },
  {
    files: ['js/src/**/*.ts'],
    extends: [typescript.configs.recommendedTypeChecked],
    languageOptions: { parserOptions: { projectService: true, tsconfigRootDir: import.meta.dirname } },
    plugins: { local: { rules: { 'no-import-cycle': noImportCycle } } },
    rules: { 'local/no-import-cycle': 'error' },
  },
  { files: ['**/*.js'], rules: { '@typescript-eslint/explicit-function-return-type': 'off' } },
);
