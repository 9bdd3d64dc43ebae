import { parseAbi } from 'viem';

export const token = {
  address: '0x0000000000000000000000000000000000007001',
  abi: parseAbi([
    'function symbol() view returns (string)',
    'function totalSupply() view returns (uint256)',
    'function balanceOf(address account) view returns (uint256)',
    'function getPrice() pure returns (uint256)',
    'function mint(address account, uint256 amount) payable',
    'error NoPrice(uint256 code)',
  ]),
} as const;

export const treasury = '0x0000000000000000000000000000000000007002';
